# Peak on one machine is slower with lanes (open)

**Problem.** With 16 nodes at Peak on one machine, the p99 has about doubled since 0.4.0. At full size it has not (entry 1160).

`curlew-harness matrix healthy` on 32 AMD EPYC vCPUs without AVX-512, 22% idle, at 0.1 to 0.8% steal. Three alternating runs on new seeds. None had a failed update or a violation.
The new build has the product code of `7e0a462`.

| Nodes | Clients | p50 ms | p99 ms | Cores per node |
| --- | --- | --- | --- | --- |
| 0.4.0 | 0.4.0 | 275; 278; 285 | 349; 351; 377 | 1.08 |
| New | New | 332; 311; 328 | 836; 773; 644 | 1.11 |
| New, two runs | 0.4.0 | 303; 337 | 496; 571 | 1.11 |

Before the lanes, the new client and ingress had a p99 of 405 to 417 ms against 310 to 334 (entry 1062). So both sides contribute.

**Where.** The first two seconds after the step from idle to Peak have a p99 of 720 to 1,040 ms. In each, 4,800 to 8,800 requests take a lane, and clients send 6,700 to 12,100 copies. Later seconds have 320 to 620 ms,
and the lowest are those in which no request takes a lane. Admission to proposal takes 111 to 116 ms at the median, where the network needs about 40.

**A guess, from the code.** Three rules may feed each other:

1. The smallest forward window is an equal share of the peak, but the busiest region's nodes get 3.4 times that.
2. The forward timeout allows for the shortest tick, 10 ms. Under load the tick is 25 ms, and single intervals are half as long again.
3. A lane that lags by 3 Δ sets the tick to 50 ms for 2 s, which makes more forwards late.

`1d81815` varies all three. One run each, in this order, on another machine of that kind:

| Extra margin ms | Window factor | Lag that slows the tick, ms | p50; p99 ms | Admission to proposal, p50 | Steal |
| --- | --- | --- | --- | --- | --- |
| 100 | 4 | 300 | 397; 1,105 | 113 | 2.4% |
| 35 | 4 | 300 | 353; 926 | 114 | 2.2% |
| 100 | 4 | 700 | 287; 474 | 66 | 1.1% |
| 100 | 1 | 300 | 279; 563 | 65 | 0.9% |
| 35 | 4 | 700 | 309; 643 | 77 | 1.0% |
| 0, as in the product | 1 | 300 | 320; 769 | 86 | 2.4% |

The order follows the steal as well as the settings, so these runs decide nothing, and no setting reached 0.4.0. The fifth also failed three simulator tests, among them
`keep_latency_promise_with_half_of_the_cores` at 2,032 ms. Nothing was changed.

On a machine with IFMA and 30% steal, single runs with 300,000 prefixes gave 1,224 ms for 0.4.0 and 1,395 for `472e8ac`. With 2 million prefixes, three alternating runs there followed the steal, and the last shows that the new code still collapses without processor time:

| 0.4.0: p99 ms; failed updates; steal | `7e0a462` |
| --- | --- |
| 1,095; 0; 12% | 608; 0; 13% |
| 474; 0; 5% | 1,267; 0; 18% |
| 2,513; 2; 25% | Over 10 s; 5,079; 35% |

An idle machine with IFMA, which halves a node's largest cost, has not been measured.

**Next.** This machine has so little spare time that any added work becomes latency. So first remove work: copies of late requests, the ingress's small batches, and the messages of a lane. Then repeat this experiment, three runs each.
