# Clock errors below 500 ms (K12)

**Found by** the history tester (a model). With clocks at +450 and -450 ms, 11 of 20 withdrawals of a stream lost to a completed `route add`.

**Cause.** A writer used its own clock up to an error of 500 ms, which is longer than a commit. No receipt can then tell an earlier write from a later one.

**Fix.** A writer asks a quorum as soon as one node's answer shows an error of over 10 ms, and dates each answer at the middle of its round trip. It keeps that
result for a minute. Without a quorum, a clock within 500 ms is still used.

Cost: a writer whose clock, or whose home node's, is 10 to 500 ms wrong makes one call to all nodes per command or minute, and waits up to 1 s for it.

**Tests.** `correct_clock_error_below_500_ms`, `test_clock_error_below_500_ms_is_corrected`.

A node with the writer's error still confirmed it: [660](660-a-node-shares-the-writers-clock-error.md).
