# A cancelled Python call released its lock too early

**Found by** the client tester (a model). `--replace` exited with 0, and the change of a call that had timed out was then signed, and won. The suspicion from reading had been the opposite, a lock that is kept.

**Cause.** The call and its batch held separate locks. The batch locked a newer file than the command waited for, and only while it signed.

**Fix.** The call hands its lock to the batch. Our first fix only extended the batch's own lock, and the tester's script still failed. No cost.

**Tests.** `test_cancelled_call_holds_queue_lock_until_its_batch_ends`, which also checks the release.
