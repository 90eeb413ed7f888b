# A Python write failed late on silent nodes

**Found by** the reviewer of the writers' fixes (a model). With three of four nodes paused, a write failed after 8.1 s, and after 7.1 s before [660](660-a-node-shares-the-writers-clock-error.md). The promise is 3.3 s.

**Cause.** `timeout_s` bounded the call to each node, and nothing bounded the write.

**Fix.** The read, the clock and the first submission share one deadline of 3.3 s, plus 0.5 ms per change. It shortens each call to a node, so the error still lists every node, and a refusal by f + 1 still counts.
The wait behind other batches counts only while none gets a receipt, or a long queue would fail on a healthy cluster. If a batch cannot read, the queued calls fail with it.

In simulated time, with silent nodes at each of four steps, the slowest of three calls failed after 9.2 to 22.6 s before, and after 3.3 s now.

**What failed.** With a deadline from the start of each batch, a queued call took 4.0 s.

**Cost.** A write that needs over 3.3 s now fails, as on the command line, unless the client has a larger `timeout_s`.

**Test.** `test_write_to_silent_nodes_fails_within_promised_time`. It used the wall clock, and now runs on an event loop that advances its time instead of waiting.
