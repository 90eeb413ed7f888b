# A colluding operator slows honest writes (K56): not fixed

**Found by** the matrix's `collude` (entry 485).

**Measured** with 8 nodes, 4,000 requests/s and 0.8 cores. The attacker gets 8,000 to 10,000 requests/s decided, through announcements that pass the proposer's window.
That fills the hosts. But an operator is in excess only while the cluster decides over 20,000 requests/s, so the excess comes and goes, and the proposer rarely drops anything.

| Variant | Window in ms (term changes), seed 1; seed 2 |
| --- | --- |
| Before entry 558 | 3,666 (4) |
| With entry 558 | 4,700 (7) |
| No backlog window at the clients | 4,878 (7) |
| Above its guaranteed rate, an operator's announced and nacked requests are dropped | 4,326 (6); 4,648 (5) |
| Excess regardless of the total rate | 2,698 (4); 1,346 (1) |
| Excess also for 15 s after the node was saturated | 3,270 (4) |
| The same, and the proposer drops whether or not requests queue | 2,464 (2), also without the backlog window |

So **the backlog window is not the cause**. Entry 558 seems to have made this case worse, probably because verifying the attacker's batches now outranks clients' calls.

No variant is kept. None reaches 2 s on the test's seed, and the best ones let a faulty proposer throttle any operator to 2,000 requests/s in a cluster below its peak.

**Next.** The bytes that nodes may announce are a constant, 8 MiB/s, which is six times what these hosts can verify. They should follow the decided rate.

**Test.** `keep_latency_promise_under_collusion_at_peak` is an expected failure.
