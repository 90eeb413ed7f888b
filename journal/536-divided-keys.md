# K36: Two runs bound the keys to different files

**Found by** the epoch tester (a model). A rerun on another host, or two coordinators, left the nodes sealed with no file that could reach the threshold.

**Cause.** A key revealed that it was bound only when it was asked for the cluster file, after the seal and after other keys had signed.

**Fix.** A key checks its record when it signs the plan. A coordinator also locks its `--key` files for the run, and a signer refuses a plan while its key is locked. Both refusals come before the seal. Signing in a fixed order was rejected: it adds every signer's time to the pause, and binds local keys to files that a signer then refuses. Runs that share only remote signers needed 682.

**Cost.** With a plan, a signer's input now carries the hash of a resumed file. Earlier signers ignore it.

**Test.** `refuse_before_seal_if_needed_key_is_bound_or_in_use`.
