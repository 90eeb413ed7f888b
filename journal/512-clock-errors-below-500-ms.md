# Clock errors below 500 ms (K12)

**Found by** the history tester (a model). With clocks at +450 and -450 ms, 11 of 20 withdrawals of a stream lost to a completed `route add`.

**Cause.** A writer used its own clock up to an error of 500 ms, which is longer than a commit. No receipt can then tell an earlier write from a later one.

**Fix.** A writer asks a quorum as soon as one node's answer shows an error of over 10 ms, and dates each answer at the middle of its round trip. It keeps that
result for a minute. Without a quorum, a clock within 500 ms is still used.

Cost: a writer whose clock, or whose home node's, is 10 to 500 ms wrong makes one call to all nodes per command or minute, and waits up to 1 s for it.

**What remains.** A node with the same error as the writer confirms it. Asking a quorum each time would close that, at a connection to every node for each
command.

**Tests.** `correct_clock_error_below_500_ms`, `test_clock_error_below_500_ms_is_corrected`.

Together with [502](502-a-slow-read-outranks-a-later-write.md), that is a regression. The reviewer of these fixes (a model) gave one site's node and writer a clock
of +450 ms. A later import took the site's completed write for a later one, and exited with 8, in 10 of 10 rounds.

**A failed attempt.** The writer waited, for up to 500 ms, until its receipt's timestamp had passed its own time. All 10 rounds still failed, probably because that node
was the proposer. We removed the wait, which a slow proposer would add to every write. We keep 502, whose bug lost an applied write without any fault.
