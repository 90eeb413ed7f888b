# A Python write failed late on silent nodes

**Found by** the reviewer of the writers' fixes (a model). With three of four nodes paused, a write failed after 8.1 s, and after 7.1 s before [660](660-a-node-shares-the-writers-clock-error.md). The promise is 3.3 s.

**Cause.** `timeout_s` bounded the call to each node, and nothing bounded the write.

**Fix.** The read, the clock and the first submission share one deadline of 3.3 s, plus 0.5 ms per change. It shortens each call to a node, so the error still lists every node, and a refusal by f + 1 still counts.
A batched call also has its own deadline. Its wait counts only while no batch gets a result, or a long queue would fail on a healthy cluster.

In simulated time, with silent nodes at each of four steps, the slowest of three calls failed after 9.2 to 22.6 s before, and after at most 3.5 s now.

**What failed.** With a deadline from the start of each batch, a queued call took 4.0 s. With the deadline of a batch's oldest call, the reviewer (a model) saw a later call fail after 0.03 s.
The reviewer also saw 800 concurrent `submit_changes` calls share the processor, and all expire together. At most 64 now run at once, and the others wait like batched calls (`test_concurrent_writes_outlast_timeout_while_others_get_receipts`).
The last tester (a model) saw 60 calls of 1,000 changes fail in the same way, so each deadline now counts the changes of all calls. A queued call also got a second deadline, and failed after 6.2 s. It now keeps its own.

**Cost.** A write that needs over 3.3 s now fails, as on the command line, unless the client has a larger `timeout_s`.

**Test.** `test_write_to_silent_nodes_fails_within_promised_time`. It used the wall clock, and now runs on an event loop that advances its time instead of waiting.
