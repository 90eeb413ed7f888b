# `revert` ignored collected withdrawals before the archive

**Found** by the recovery tester (a model). A period from before the archive's start exited with 0 and restored nothing.

**Cause.** The check looked for matching entries in the first view, from which a collection had removed the tombstones.

**Fix.** It also refuses, with exit code 2, if the first view's epoch follows any collection.

**Cost.** In a cluster that has ever collected tombstones, `--since` must lie within the archive. The message has the earliest time.

**Tests.** `refuse_period_before_archive_that_starts_after_a_collection`.
