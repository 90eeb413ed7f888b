# A stored view of an earlier epoch

**Found** by the relay tester (a model). A relay that stopped between fetching a cluster file and storing a view of that epoch answered every lookup with 503.

**Cause.** The view store verified the stored certificate against the newest cluster file, and reported the mismatch as damage.

**Fix.** It selects the epoch that the certificate names. The BGP gateway uses the same store. There is no cost.

**Tests.** `serve_stored_view_of_earlier_epoch_after_restart`.
