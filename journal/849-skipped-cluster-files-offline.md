# Skipped cluster files without a node

**Found by** the operations tester and the admin reviewer (models). Both cases follow a copy of `cluster_file` that skips an epoch.

**A relay** ignored the skipped file where the runbook put it. The runbook was wrong: a relay keeps cluster files in its `--data-directory`. Both pages now say so.

**`verify`** refused a valid receipt from before the skipped epoch, with a mismatch of two hashes. Offline it cannot do otherwise: only the skipped file links the receipt's epoch to the trusted one, and without it a stored earlier file could be anyone's.
The error now names the known epochs and the two remedies. The exit code stays 7, since a forged epoch looks the same.

**Test.** `name_missing_cluster_files_of_receipt_after_skipped_epoch`.
