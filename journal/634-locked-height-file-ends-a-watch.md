# A locked height file ended a watch

**Found** by the tester of the relay fixes (a model). `route watch` exited when another process was suspended for over 2 s with the height file's lock. A regression of the fix in 583.

**Cause.** A read failed if it could not record its height, which needed the lock.

**Fix.** That of 635: the height is recorded without the lock, so reads and watches go on after 2 s.

**Tests.** `record_height_while_suspended_process_holds_lock`, for a synced height.
