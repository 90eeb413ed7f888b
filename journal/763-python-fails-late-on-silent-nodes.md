# A Python write fails late on silent nodes (open)

**Found by** the reviewer of the writers' fixes (a model). With three of four nodes paused, a write failed after 8.1 s, and after 7.1 s before [660](660-a-node-shares-the-writers-clock-error.md). The promise is 3.3 s.

**Cause.** `timeout_s` bounds the call to each node, and nothing bounds the write.

**No fix was built**, for lack of time. Next to try: one deadline for the read, the clock and the submission.

**Test.** `test_write_to_silent_nodes_fails_within_promised_time`, an expected failure.
