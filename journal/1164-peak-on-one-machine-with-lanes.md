# Peak on one machine was slower with lanes

**Problem.** With 16 nodes at Peak on one machine, the p99 had about doubled since 0.4.0.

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

## Counting instead of guessing

`e9e4274` counts why each request takes a lane. Three rounds on the same kind of machine, with the clients of 0.4.0 unless stated. Each cell is p50; p99 in ms, and the steal.

| Nodes | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| 0.4.0 | 269; 351 (0.1%) | 274; 347 (0.2%) | 286; 385 (0.6%) |
| Lanes | 344; 817 (3.1%) | 293; 417 (0.1%) | 718; 2,206 (9.3%) |
| Timeout 600 ms longer, window 8 times | 306; 500 (0.7%) | 310; 884 (5.8%) | 315; 463 (0.3%) |
| The same with new clients | 326; 752 (4.0%) | 304; 595 (0.6%) | 304; 522 (0.3%) |
| The same with old clients, and a tick of 20 ms that nothing lengthens | 290; 418 (0.2%) | 335; 563 (0.8%) | 366; 582 (0.9%) |

**The forward window sent three to five times as many requests into lanes as the timeout:** 21,746 against 7,312, 2,661 against 821, and 122,831 against 26,616. But without any lane the p99 was still about 500 ms.

`da3a857` times the steps, and reads how long threads wait for a core. With a tick of 26 ms, one run had a p99 of 305 to 332 ms from its third second on, like 0.4.0. With 15 ms, two runs had 554 and 601 ms over the whole trace.

**Wrong guess: that a machine with 23% idle time has spare time.** Its `verify` threads ran on 9 cores, and 7 to 24 more of them waited for one. The idle time is spread evenly over the cores, and stays at 20 to 25% under any overload.
There is no quota: 64 busy loops leave nothing idle. But 200 threads that compute for 0.4 ms and sleep for 1.6 ms leave 9% idle, although they ask for 40 cores. So the kernel's scheduler
loses some of it, and this machine is full at Peak. The harness now reports the threads that wait for a core.

## The forward window

Simulated, 16 nodes at Peak on uneven hosts (`--steal-percent 38`), one seed, `c0ceba3`. Each row adds to the one above.

| Rule | p99 ms | Requests in lanes per second |
| --- | --- | --- |
| As before | 478 | 575 |
| The minimum window holds a region's share of the whole peak | 478 | 591 |
| The timeout follows the longest recent delay, not the mean | 448 | 192 |
| The minimum vanishes only once a quarter of the recent requests have taken the lane | 430 | 85 |
| For comparison, no lanes at all | 432 | 0 |

With these rules, the clients of entry 1240 and the signatures of entry 1260 (`6cd873a`), the p99 was 324 and 371 ms, against 371, 370 and 430 for 0.4.0, all under 0.6% steal. In the third round the host took 42% of the new build's time,
and 24,936 updates failed. At full size these rules were not enough, and the window was deleted (entry 1165).

A forward interval of a quarter, at 120 simulated nodes, made the p99 18 ms worse for no cause that we found. Halving it together with the tick gained 8 ms, for 0.11 cores per node. Neither was adopted.

Sending batches of 32 KiB ahead instead of 16 saves 0.6 cores (entry 1260). With it, three simulator tests of attacks failed, among them `keep_latency_promise_under_each_attack`, so it was not adopted, although we did not run them on its parent (`24e53f6`).

## Result

`4682225` had a p99 of 312, 317 and 294 ms, and its clients sent no copy. 0.4.0, run alternately on new seeds, had 551, 329 and 337 ms. Steal was at most 0.7%. The target of 255 ms is missed:
nodes and clients still use 23 cores, and a shorter tick needs more.
