# Several faulty proposers in a row (K57): not fixed

**Found by** the matrix's `successor-` scenarios (entries 412 and 485).

**Measured** in `three-proposers-withhold`: the first term lasts 0.9 s, each further one 0.65 to 0.7 s (`FORWARD_TIMEOUT` and the election), and the honest proposer needs 0.3 s.

**Attempt.** An idle node complains about an inherited request 3 Δ after the term's start, instead of 5 Δ.

| Window in ms | Seed 1 | 2 | 3 | 4, with four term changes |
| --- | --- | --- | --- | --- |
| 5 Δ | 2,296 | 1,526 | 2,538 | 3,012 |
| 3 Δ | 1,854 | 1,526 | 2,084 | 2,444 |

That passes the test, whose seed is 1, but does not fix the bug, and 2.5 Δ gained nothing more. It also leaves an honest successor no time for one retransmission or fetch,
so it would turn ordinary failovers on lossy links into double ones. It is not kept.

No timeout can fix this. Exposing a proposer takes a round trip and replacing it two more delays, 4 Δ in all, and up to f can follow each other. Five exceed 2 s.
A fix needs concurrent proposers.

**Test.** `keep_latency_promise_under_three_withholding_proposers_in_a_row` is an expected failure.
