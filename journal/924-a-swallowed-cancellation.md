# A Python watch stopped for ever after nodes restarted

**Found by** the connector tester (a model). One of eight watches froze in 5 of 6 runs, after 1 to 11 restarts of all nodes. It repeated its last view, and logged nothing.

**Cause.** If a task is cancelled just as its connection fails, grpclib raises that failure instead of the cancellation. A loop that retries after any error then went on, and `cancel_tasks` waited for it.
The polls for fresh reads and for an epoch's age have the same loop.

**Fix.** `cancel_tasks` repeats the cancellation every 0.5 s until the task has ended. The tester's script then passed all 25 restarts.
An earlier rerun ended at the 19th, on a machine so loaded that fresh reads failed too.

**Test.** `test_cancellation_ends_task_whose_connection_fails_at_same_time`.
