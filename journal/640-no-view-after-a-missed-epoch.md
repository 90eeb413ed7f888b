# No view after a missed epoch

**Found by** the history tester (a model): a node that restarted after an epoch change, and was cut off during its catch-up, served no reads until the heal.

**Cause.** Entry 563 passed the last view to the next epoch only if that epoch's file was on disk at the start. A node that fetched the file before its first publication dropped the view.

**Fix.** Every entry into an epoch passes it on, unless the disk is lost or a view is published already.

**Cost.** None. The first version kept that table in memory for the whole next epoch, as the admin fixer (a model) noticed.

**Test.** `serve_last_view_after_missed_epoch_without_peer_links`. Its first version failed with the fix too, since its client had already seen epoch 2.
