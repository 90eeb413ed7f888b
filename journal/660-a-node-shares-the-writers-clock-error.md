# A node that shares the writer's clock error

**Found by** the reviewer of [502](502-a-slow-read-outranks-a-later-write.md) and [512](512-clock-errors-below-500-ms.md) (a model), as their regression. One site's node and writer were 450 ms fast.
A later import took the site's completed write for a later one, and exited with 8, in 10 of 10 rounds.

**Cause.** One node's clock confirmed the writer's, although a site's hosts often share a time server.

**Fix.** Rust and Python always ask all nodes. They stop once most of a quorum confirm the clock, since the median then does too. All 10 rounds now succeed.

**A failed attempt.** The writer waited, for up to 500 ms, until its receipt's timestamp had passed its own time. All 10 rounds still failed, probably because that node was the proposer.

**Cost.** A connection to every node for each command, or each minute. On 8 nodes with the testnet's delays and correct clocks, ten runs of `route add` took 496 to 743 ms, against
205 to 251 ms before, on a shared machine. A writer that reaches too few nodes waits for 1 s, and then trusts one node for a minute, as before.

**Tests.** `correct_clock_error_that_first_node_shares`, `test_clock_error_that_first_node_shares_is_corrected`.
