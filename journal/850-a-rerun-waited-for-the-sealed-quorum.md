# A rerun waited for the quorum that it had sealed

**Found by** the operations tester (a model). The coordinator's host crashed after the seal, and lost its height file. Every rerun exited with 4, and writes stayed stopped.

**Cause.** The coordinator read its view as an ordinary client. After that loss such a client needs a fresh read, and sealed nodes count toward none.

**Fix.** It follows the views without the height file. A quorum of seal replies proves its table anyway.

**Cost.** If more than f nodes have gone back to old disks, the coordinator's height file no longer stops an ordinary change.

**Test.** `rerun_on_sealed_nodes_after_loss_of_height_file`.
