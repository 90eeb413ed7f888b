# A locked height file lost a receipt

**Found** by the tester of the relay fixes (a model). While a suspended process held the lock, a withdrawal succeeded with a warning. A later read through a lagging node printed the withdrawn route. A regression of the fix in 583.

**Cause.** After the lock's timeout, the receipt's height stayed in the writer's memory.

**Fix.** Rust and Python then store it as the name of an empty, synced file in `CLUSTER_ID.pending-heights/`. Every read takes the maximum of these and the height file. A file is removed once an equal or greater height is durable. The cost, not timed: up to two directory listings per read, and syncs for each receipt while the lock is held. Clients of earlier releases do not read the directory.

**Tests.** `record_height_while_suspended_process_holds_lock` in Rust, and its namesake in Python, which replaces the test that required the timeout's error.
