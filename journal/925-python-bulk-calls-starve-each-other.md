# Concurrent Python bulk calls failed on a healthy cluster (partly open)

**Found by** the connector tester (a model). Beside 16 calls of 10,000 changes and a small one, 6 of the 17 raised `RequestError`, long before their documented limit.

**Cause.** The 64 permits of [763](763-python-fails-late-on-silent-nodes.md) admitted 640,000 changes. Signing and verifying them blocked the event loop beyond the timeout of a call to a node, which closes the shared connection.

**Fix.** A call takes one more permit per 320 changes, in the order of the calls, so about 20,000 changes run at once. In one rerun on a loaded machine, all 16 bulk calls succeeded. Cost: a bulk call waits for those before it.

**Its regression,** found by a reviewer (a model). With a full table and a paused node, refused bulk calls kept all permits, and a valid write of one route waited 6 to 20 s.
The permits for changes now have their own semaphore, which a call below 320 changes does not use (`test_small_write_does_not_wait_for_stalled_bulk_calls`). A valid bulk call still waits behind refused ones.

**What stays open.** The small write of that rerun still failed. A running write's deadline omits calls that start later, and each of those validates and tracks its changes before its first suspension: 3.7 s of processor time for all 16.
A fix would have to extend or repeat a running call. None is built.

**Tests.** `test_small_write_meets_its_deadline_beside_later_bulk_calls`. `test_deadline_of_running_write_includes_changes_of_later_calls` is an expected failure.
