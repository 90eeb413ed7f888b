# No view after a restart in a new epoch (K63)

**Found by** the history tester (a model): a node that entered an epoch during a cut and then restarted served no reads until the heal.

**Cause.** Recovery replaced the state at the `Epoch` record, so the last certified view existed only in the earlier process.

**Fix.** Recovery keeps that view until the next adoption. A node whose disk is not lost serves it after the usual timeout without catch-up progress.

**Cost.** One more certificate check at such a start.

**Test.** `serve_last_view_after_restart_in_epoch_without_view`.
