# A change took an epoch that began after its issue

**Found by** reading, for a tombstone collection, and by the client tester for a plain change (both models). A stream's link stalled for 2.5 s. Meanwhile a withdrawal was applied and the epoch changed.
The earlier line then restored the route.

**Cause.** A writer took any epoch that it learned within 1.5 s, or 3.3 s at its start, for the epoch of its change.

**Fix.** `GetClusterFile` returns the file's age, and a change takes no epoch that began later. The old limits still apply, so a false age cannot widen them, and they alone apply after that node's restart.
We first assumed that Python needs the age only for a collection, since it reads the entry. The reviewer (a model) showed that it can learn an epoch after that read.
Cost: a new optional field. A change that is issued while a collection runs now always expires, and a faulty node can cause one needless expiry.

We rejected, by argument, a pause of 3.3 s in each epoch change, which would fail every write in that time.

**Tests.** `sign_for_no_epoch_that_began_after_issue`, `restore_no_collected_route_after_late_first_synchronization`, `test_briefly_delayed_call_restores_no_collected_route`, `test_change_takes_no_epoch_that_began_after_its_issue`.
