# Three attempts at open latency bugs: none kept

A model built each variant and ran it in simulated time. The three expected failures remain.

## A faulty proposer after many failed terms (804)

| Variant | The test's withholding proposer | Cost, or way around it |
| --- | --- | --- |
| Unchanged | 114 s | With syncs of up to 2 to 6 s and a killed proposer, the first commit takes 5 to 27 s in 12 runs |
| Δ never doubles | Under 2 s | Those runs take 11 to 373 s |
| Δ doubles once | Under 2 s | They take 5 to 68 s, and no longer delay is sure to end in progress |
| No backoff if the proposer has echoed a probe sent 9 Δ into its term, and no proposal has arrived | Under 2 s | They take 5 to 27 s. But a proposer that withholds only after its first proposals stalls writes for 77 s, with and without the rule. |

The last variant would make the test pass and leave the bug, since one proposal evades it.

## A restart of all nodes without one (555)

The first write takes 2.18 s, of which the cold start's timeout is 2 s. At 1.9 s it still takes 2.18 s. At 1.7 s the test passes.
At 1.5 s the oracle's `fence` rule fails both it and `wait_for_late_report_before_cold_start`.
The absent node may be slow, and hold the only proof that the other disks are old. So the timeout is a safety rule, and we left it.

## A proposer that commits only announced requests (806)

| Slot length per byte | Requests of 400 without a receipt |
| --- | --- |
| Unchanged | 176 |
| A half, or a quarter | 32, since an announcement holds at most `MAX_BATCH_BYTES` |

Shorter slots only move the threshold, and f faulty nodes get them too. One run of `collude` with half the length showed no cost: a window of 3,170 ms against 3,848 ms.
