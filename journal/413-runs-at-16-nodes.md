# 413: Every run of the new progress rules at 16 nodes

Peak with 1,000 clients and 300,000 prefixes on 32 shared vCPUs. A scenario's name is followed by its seed. `Failed` misses a requirement, and `Missed` only an aim. No run violated P1 to P4.
Entries 410 and 411 explain the changes between the groups.

## What still fails

| Case | Evidence | Cause, and what to try |
| --- | --- | --- |
| `slow-links` | No commit for 12 s, down from 38 s. It then decides 6,000 to 7,000 requests/s until Δ halves, and degrades again. | The first proposer loses its term before its window adapts. Each successor must send the pending requests again, and Δ doubles only after three terms. Nacked requests are sealed into new batches, so voters get them twice. Remote receipts take a third of the bytes. |
| `empty-disks` | 3,914 ms | Own complaints replaced an honest proposer while exactly a quorum could vote, and two of the next three proposers had lost their disks. Not tried: no own complaint from a node that cannot vote. |
| `flood-own-cores` | 159% of silent nodes, against 115% | Not investigated |
| `collude` and others on a host with over 9% steal | Updates fail | Peak needs 23 of the 32 vCPUs, so a backlog cannot drain. This needs capacity. |
| `overload` | 63% of the capacity, and three term changes | Not profiled. Its recovery check is weak: it starts 5 s after the last retry, and compares with a p99 that is already 1 s. |

The whole matrix has not run: most `successors`, all `staggered`, `voters` and `relays`, and `half-cores-twice` are missing. The six scenarios that we ran again at `1a40e66` with seed 105 had
failed on a host with 9 to 25% steal. They pass on a quieter one, which shows the cause and does not fix it. `kill-all-backlog` was not run again.

**Lesson.** We changed several rules between most groups, so few changes have a figure of their own. A build took six minutes on the busy local machine, which also could not carry Peak.

## `a93e2ca`: the first version

| Scenario | Result | Figures (latencies are p99, in ms) | Failed | Term changes | Steal |
| --- | --- | --- | --- | --- | --- |
| healthy 101 | Missed | window=802, relay=739 | 0 | 0 | 12.7% |
| withhold 101 | Missed | window=1744, recovered=593, later=536, faulty_proposers=2 | 0 | 2 | 6.6% |
| slow 101 | Missed | window=1923, recovered=483, later=431, faulty_proposers=2 | 0 | 2 | 2.4% |
| collude 101 | Missed | window=1486, recovered=1081, later=900, faulty_proposers=1 | 0 | 1 | 0.1% |
| selective 101 | Missed | window=1223, later=1097, faulty_proposers=1 | 0 | 0 | 0.2% |
| private_proposals 101 | Met | window=1247, recovered=356, later=306, faulty_proposers=1 | 0 | 1 | 0.4% |
| mixed 101 | Missed | window=1025, later=528, faulty_proposers=1 | 0 | 1 | 0.2% |
| successor-slow-alone 101 | Missed | window=1700, later=293, faulty_proposers=1 | 0 | 2 | 0.1% |
| partition-flapping 101 | Missed | first_commit_ms=89, healthy=278, later_p99_percent=277, recovered=416 | 0 | 6 | 0.1% |
| kill-all-backlog 101 | Failed | first_commit_ms=1182, healthy=277, later_p99_percent=1277, recovered=2421 | 0 | 4 | 0.1% |
| loss-silent 101 | Met | window=1025, later=707 | 0 | 0 | 0.1% |
| half-cores 101 | Met | healthy=361, later_p99_percent=86 | 0 | 1 | 0.1% |
| overload-capacity 101 | Met | best_updates_per_s=21130 | 0 | 4 | 1.0% |
| overload 101 | Failed | updates_per_s=22105, percent_of_capacity=105, healthy=1047, later_p99_percent=206, term_changes=7, lateness=18.02 | 287016 | 7 | 0.3% |
| slow-links-capacity 101 | Met | best_updates_per_s=4312 | 147537 | 10 | 0.2% |
| slow-links 101 | Failed | updates_per_s=0, percent_of_capacity=0, healthy=259, later_p99_percent=none, term_changes=11, lateness=0.58 | 171547 | 11 | 0.2% |
| withhold 101-per-region | Missed | window=1335, later=546, faulty_proposers=1 | 0 | 1 | 0.3% |
| slow 101-per-region | Missed | window=1213, later=619, faulty_proposers=1 | 0 | 1 | 0.1% |

## `5109b70`: the first review, slower hedges, the backoff

| Scenario | Result | Figures (latencies are p99, in ms) | Failed | Term changes | Steal |
| --- | --- | --- | --- | --- | --- |
| slow-links-capacity 102 | Met | best_updates_per_s=7542 | 103083 | 8 | 10.7% |
| slow-links 102 | Failed | updates_per_s=0, percent_of_capacity=0, healthy=272, later_p99_percent=none, term_changes=16, lateness=1.82 | 264829 | 16 | 6.5% |
| overload-capacity 102 | Met | best_updates_per_s=19860 | 0 | 3 | 1.3% |
| overload 102 | Failed | updates_per_s=12087, percent_of_capacity=61, healthy=1389, later_p99_percent=197, term_changes=3, lateness=6.18 | 417984 | 3 | 0.5% |
| slow 102 | Missed | window=2914, recovered=620, later=609, faulty_proposers=3 | 0 | 3 | 0.9% |
| collude 102 | Failed | window=2796, recovered=2107, later=1612, faulty_proposers=1 | 0 | 1 | 0.3% |
| kill-all-backlog 102 | Failed | first_commit_ms=1759, healthy=289, later_p99_percent=879, recovered=2540 | 0 | 4 | 0.5% |
| loss-silent 102 | Met | window=1142, later=698 | 0 | 0 | 0.8% |
| bulk-pause 102 | Met | window=567, rewrite_s=1.88 | 0 | 0 | 0.3% |

## `9e28bce`: the congestion signal, 650 ms, the idle rule

| Scenario | Result | Figures (latencies are p99, in ms) | Failed | Term changes | Steal |
| --- | --- | --- | --- | --- | --- |
| slow-links-capacity 103 | Met | best_updates_per_s=4252 | 88584 | 8 | 0.1% |
| slow-links 103 | Failed | updates_per_s=0, percent_of_capacity=0, healthy=262, later_p99_percent=1961, term_changes=14, lateness=0.62 | 130662 | 14 | 0.2% |
| collude 103 | Failed | window=7770, recovered=783, later=663, faulty_proposers=1 | 79 | 2 | 0.1% |
| successor-slow 103 | Missed | window=1484, later=316, faulty_proposers=1 | 0 | 2 | 0.1% |
| kill-all-backlog 103 | Missed | first_commit_ms=1732, healthy=279, later_p99_percent=682, recovered=1507 | 0 | 4 | 0.1% |

## `d5a7e05`: a short backlog stays in order

| Scenario | Result | Figures (latencies are p99, in ms) | Failed | Term changes | Steal |
| --- | --- | --- | --- | --- | --- |
| healthy 104 | Met | window=302, relay=281 | 0 | 0 | 0.1% |
| connect-storm 104 | Met | window=361 | 0 | 0 | 0.0% |
| kill-proposer 104 | Met | window=794, commit_gap_ms=441 | 0 | 1 | 0.2% |
| pause-proposer 104 | Met | window=807, commit_gap_ms=170 | 0 | 1 | 0.2% |
| kill-region 104 | Met | window=790, commit_gap_ms=346 | 0 | 1 | 0.1% |
| pause-region 104 | Met | window=805, commit_gap_ms=168 | 0 | 1 | 0.2% |
| cut-region 104 | Failed | window=2533, commit_gap_ms=237 | 0 | 4 | 0.4% |
| cut-link 104 | Met | window=625, commit_gap_ms=163 | 0 | 0 | 0.1% |
| cut-links 104 | Met | window=918, commit_gap_ms=189 | 0 | 1 | 0.5% |
| kill-busiest-region 104 | Met | window=790, commit_gap_ms=486 | 0 | 1 | 0.2% |
| pause-busiest-region 104 | Met | window=841, commit_gap_ms=202 | 0 | 1 | 1.0% |
| cut-busiest-region 104 | Failed | window=2791, commit_gap_ms=167 | 0 | 4 | 1.0% |

## `b391643`: idleness by proposed cost

| Scenario | Result | Figures (latencies are p99, in ms) | Failed | Term changes | Steal |
| --- | --- | --- | --- | --- | --- |
| cut-region 104 | Failed | window=2558, commit_gap_ms=178 | 0 | 2 | 0.2% |
| collude 104 | Missed | window=1844, recovered=973, later=883, faulty_proposers=1 | 0 | 1 | 0.1% |
| successor-slow 104 | Missed | window=1719, later=368, faulty_proposers=1 | 0 | 2 | 0.1% |
| slow-links-capacity 104 | Met | best_updates_per_s=5833 | 60884 | 7 | 0.5% |
| slow-links 104 | Failed | updates_per_s=0.25, percent_of_capacity=0.00, healthy=266, later_p99_percent=1392, term_changes=12, lateness=0.72 | 164423 | 12 | 0.5% |

## `701e31b`: recent requests first from 2.5 s

| Scenario | Result | Figures (latencies are p99, in ms) | Failed | Term changes | Steal |
| --- | --- | --- | --- | --- | --- |
| silent 105 | Missed | window=992, later=432, faulty_proposers=1 | 0 | 1 | 0.2% |
| equivocate 105 | Missed | window=899, later=699, faulty_proposers=1 | 0 | 1 | 0.2% |
| withhold 105 | Missed | window=1075, later=463, faulty_proposers=1 | 0 | 1 | 0.4% |
| flood 105 | Missed | window=1006, later=582, faulty_proposers=1 | 0 | 1 | 0.4% |
| bad_signature 105 | Missed | window=1355, recovered=471, later=460, faulty_proposers=3 | 0 | 1 | 0.3% |
| stale_read 105 | Met | window=648, later=650, faulty_proposers=1 | 0 | 0 | 1.7% |
| slow 105 | Failed | window=2049, recovered=none, later=2193, faulty_proposers=2 | 0 | 3 | 13.7% |
| sustained_flood 105 | Missed | window=4547, recovered=1145, later=1215, faulty_proposers=3 | 0 | 2 | 18.8% |
| oscillate 105 | Missed | window=1409, later=793, faulty_proposers=1 | 0 | 1 | 14.0% |
| split_announcements 105 | Failed | window=2245, recovered=none, later=1966, faulty_proposers=3 | 0 | 3 | 19.5% |
| trickle 105 | Failed | window=2595, recovered=2163, later=1937, faulty_proposers=3 | 0 | 2 | 24.8% |
| collude 105 | Failed | window=9626, recovered=3525, later=2095, faulty_proposers=1 | 767 | 1 | 9.5% |
| selective 105 | Missed | window=1560, recovered=819, later=785, faulty_proposers=1 | 0 | 1 | 13.4% |
| private_proposals 105 | Missed | window=1582, recovered=624, later=420, faulty_proposers=1 | 0 | 1 | 6.8% |
| private_announcements 105 | Missed | window=1333, recovered=624, later=628, faulty_proposers=1 | 0 | 1 | 4.8% |
| slow_ingress 105 | Met | window=732, later=649, faulty_proposers=1 | 0 | 0 | 13.1% |
| alternating_ingress 105 | Missed | window=1279, later=618, faulty_proposers=1 | 0 | 0 | 7.3% |
| exceed_rate 105 | Met | window=645, later=622, faulty_proposers=1 | 0 | 0 | 10.2% |
| mixed 105 | Missed | window=1233, later=874, faulty_proposers=1 | 0 | 1 | 9.8% |
| partition-half 105 | Missed | first_commit_ms=1063, healthy=452, later_p99_percent=517, recovered=1420 | 0 | 1 | 10.3% |
| partition-three-way 105 | Missed | first_commit_ms=1121, healthy=521, later_p99_percent=371, recovered=1082 | 0 | 1 | 9.3% |
| partition-one-way 105 | Missed | first_commit_ms=1493, healthy=551, later_p99_percent=312, recovered=1289 | 0 | 2 | 13.7% |
| partition-backlog 105 | Failed | first_commit_ms=944, healthy=622, later_p99_percent=648, recovered=2206 | 0 | 2 | 16.1% |
| partition-flapping 105 | Missed | first_commit_ms=114, healthy=684, later_p99_percent=297, recovered=1471 | 0 | 6 | 18.9% |
| quorum 105 | Missed | window=4366, bare_quorum=663, recovered=583, first_commit_ms=664 | 0 | 1 | 20.2% |
| kill-all 105 | Failed | first_commit_ms=1487, healthy=722, later_p99_percent=836, recovered=4846 | 2 | 4 | 14.8% |
| kill-all-backlog 105 | Failed | first_commit_ms=1474, healthy=692, later_p99_percent=536, recovered=3895 | 0 | 3 | 14.7% |
| healthy 105 | Missed | window=806, relay=750 | 0 | 0 | 15.0% |
| connect-storm 105 | Met | window=1067 | 0 | 0 | 12.5% |
| kill-proposer 105 | Met | window=854, commit_gap_ms=389 | 0 | 1 | 8.0% |
| pause-proposer 105 | Missed | window=1013, commit_gap_ms=251 | 0 | 1 | 7.9% |
| kill-region 105 | Met | window=881, commit_gap_ms=441 | 0 | 1 | 8.1% |
| pause-region 105 | Met | window=940, commit_gap_ms=187 | 0 | 1 | 11.2% |
| cut-region 105 | Missed | window=1080, commit_gap_ms=215 | 0 | 1 | 8.9% |
| cut-link 105 | Met | window=731, commit_gap_ms=189 | 0 | 0 | 7.9% |
| cut-links 105 | Missed | window=1105, commit_gap_ms=183 | 0 | 2 | 13.4% |

## `1a40e66`: the second review

| Scenario | Result | Figures (latencies are p99, in ms) | Failed | Term changes | Steal |
| --- | --- | --- | --- | --- | --- |
| cut-busiest-region 105 | Missed | window=1760, commit_gap_ms=168 | 0 | 0 | 4.7% |
| rolling-restart 105 | Missed | window=538, healthy=316, later_p99_percent=146 | 0 | 2 | 1.6% |
| rejoin 105 | Met | healthy=274, later_p99_percent=118, rejoin_s=3.00, transferred_tables=1.04, rss_before_mib=145, rss_after_mib=156 | 0 | 0 | 1.2% |
| old-disks 105 | Met | window=812 | 0 | 0 | 0.8% |
| empty-disks 105 | Failed | window=3914 | 0 | 3 | 1.8% |
| epoch 105 | Met | commit_gap_ms=611 | 0 | 0 | 0.9% |
| slow 105 | Missed | window=952, later=574, faulty_proposers=1 | 0 | 1 | 0.3% |
| split_announcements 105 | Met | window=342, later=300, faulty_proposers=1 | 0 | 0 | 0.4% |
| trickle 105 | Met | window=411, later=388, faulty_proposers=1 | 0 | 0 | 0.3% |
| collude 105 | Missed | window=1789, recovered=1172, later=1033, faulty_proposers=1 | 0 | 1 | 0.1% |
| partition-backlog 105 | Missed | first_commit_ms=868, healthy=282, later_p99_percent=663, recovered=868 | 0 | 1 | 0.2% |
| kill-all 105 | Missed | first_commit_ms=1751, healthy=289, later_p99_percent=710, recovered=1867 | 0 | 3 | 0.4% |

## `249607f`: slots after a clock step. `healthy` has 2 million prefixes.

| Scenario | Result | Figures (latencies are p99, in ms) | Failed | Term changes | Steal |
| --- | --- | --- | --- | --- | --- |
| healthy 106 | Met | window=470, relay=444 | 0 | 0 | 1.3% |
| kill-proposer 106 | Met | window=899, commit_gap_ms=481 | 0 | 1 | 8.1% |
| mixed 106 | Missed | window=1056, later=671, faulty_proposers=1 | 0 | 1 | 6.7% |
| successor-slow 106 | Missed | window=1618, later=374, faulty_proposers=1 | 0 | 2 | 7.3% |
| loss 106 | Met | window=568, p99_ms=545 | 0 | 0 | 4.9% |
| half-cores 106 | Met | healthy=352, later_p99_percent=89 | 0 | 1 | 0.3% |
| overload-capacity 106 | Met | best_updates_per_s=17431 | 0 | 3 | 0.2% |
| overload 106 | Missed | updates_per_s=11026, percent_of_capacity=63, healthy=1029, later_p99_percent=101, term_changes=3, lateness=2.65 | 346940 | 3 | 0.3% |
| silent-own-cores 106 | Met | later=367, window=1002 | 0 | 0 | 0.5% |
| flood-own-cores 106 | Failed | later=584, window=798, percent_of_silent=159 | 0 | 0 | 0.4% |

## The release and `d5a7e05`, alternately

Steal ranged from 0 to 58%, so most pairs cannot be compared. `-R` has one client per region. `f` counts failed updates, `v` violations, `t` term changes and `fp` faulty proposers. The last field is the steal.
The release's harness has no result `Failed`.

```text
547d7dd, seed 111
healthy-1 Missed window=2445,relay=2316 f=0 v=0 t=1 3.1%
withhold-1 Missed window=5063,later=3672 f=0 v=0 t=3 1.6%
slow-1 Missed window=6246,later=6111 f=0 v=0 t=3 2.2%

d5a7e05, seed 111
healthy-1 Missed window=790,relay=760 f=0 v=0 t=0 13.1%
withhold-1 Missed window=1178,later=514,fp=1 f=0 v=0 t=1 1.8%
slow-1 Missed window=963,later=516,fp=1 f=0 v=0 t=1 0.2%
collude-1 Missed window=2245,recovered=1001,later=898,fp=1 f=0 v=0 t=1 0.1%
mixed-1 Missed window=1070,later=600,fp=1 f=0 v=0 t=1 0.1%
successor-slow-1 Missed window=1650,later=421,fp=1 f=0 v=0 t=2 0.3%
partition-flapping-1 Missed first_commit_ms=93,healthy=298,later_p99_pc=361,recovered=503 f=0 v=0 t=6 0.1%
overload-capacity-1 Met best_ups=19338 f=0 v=0 t=2 0.1%
overload-1 Failed ups=14786,pc_of_capacity=76,healthy=1168,later_p99_pc=382, f=413961 v=0 t=3 25.7%
healthy-1-R Failed window=none,relay=9413 f=11600 v=0 t=1 57.9%
withhold-1-R Failed window=none,recovered=8212,later=7959,fp=2 f=49707 v=0 t=3 54.7%
slow-1-R Failed window=none,later=5280,fp=1 f=4763 v=0 t=2 49.9%
collude-1-R Failed window=none,recovered=none,later=none,fp=4 f=179379 v=0 t=8 50.7%
mixed-1-R Failed window=none,later=1876,fp=1 f=9597 v=0 t=1 48.0%
successor-slow-1-R Failed window=3146,later=1282,fp=1 f=0 v=0 t=3 34.7%
partition-flapping-1-R Failed first_commit_ms=371,healthy=1053,later_p99_pc=417,recovered=2470 f=0 v=0 t=6 33.0%
overload-capacity-1-R Met best_ups=13467 f=0 v=0 t=1 17.2%
overload-1-R Missed ups=8827,pc_of_capacity=66,healthy=1044,later_p99_pc=108, f=277167 v=0 t=3 21.2%

547d7dd, seed 112
healthy-2 Missed window=5296,relay=5759 f=0 v=0 t=2 20.2%
withhold-2 Missed window=8634,later=5726 f=70 v=0 t=3 16.7%
slow-2 Missed window=none,later=5857 f=7710 v=0 t=3 29.3%

d5a7e05, seed 112
healthy-2 Failed window=3148,relay=2787 f=0 v=0 t=2 34.2%
withhold-2 Failed window=none,recovered=3848,later=3600,fp=4 f=7055 v=0 t=4 31.3%
slow-2 Failed window=none,recovered=6668,later=3666,fp=2 f=6055 v=0 t=2 33.8%
collude-2 Failed window=none,recovered=none,later=none,fp=4 f=73507 v=0 t=8 33.7%
mixed-2 Failed window=none,recovered=none,later=3916,fp=2 f=4079 v=0 t=3 33.2%
successor-slow-2 Failed window=none,recovered=none,later=3629,fp=2 f=3301 v=0 t=4 34.2%
partition-flapping-2 Failed first_commit_ms=489,healthy=1758,later_p99_pc=294,recovered=2890 f=0 v=0 t=6 33.6%
overload-capacity-2 Met best_ups=13607 f=0 v=0 t=3 15.9%
overload-2 Failed ups=8666,pc_of_capacity=64,healthy=1091,later_p99_pc=173, f=280046 v=0 t=4 24.2%
healthy-2-R Failed window=2092,relay=1878 f=0 v=0 t=0 40.0%
withhold-2-R Failed window=4248,later=3287,fp=1 f=0 v=0 t=2 36.5%
slow-2-R Failed window=6353,recovered=7352,later=1725,fp=2 f=92 v=0 t=2 36.9%
collude-2-R Failed window=none,recovered=7000,later=6242,fp=2 f=52388 v=0 t=3 36.5%
mixed-2-R Failed window=1942,recovered=none,later=2066,fp=2 f=0 v=0 t=2 37.6%
successor-slow-2-R Failed window=2859,later=1578,fp=1 f=3 v=0 t=2 33.7%
partition-flapping-2-R Missed first_commit_ms=197,healthy=1142,later_p99_pc=289,recovered=1285 f=0 v=0 t=6 30.7%
overload-capacity-2-R Met best_ups=13366 f=0 v=0 t=3 14.1%
overload-2-R Missed ups=10667,pc_of_capacity=80,healthy=800,later_p99_pc=106, f=255293 v=0 t=3 9.5%

547d7dd, seed 113
healthy-3 Missed window=4776,relay=4399 f=0 v=0 t=3 16.9%
withhold-3 Missed window=8421,later=7918 f=31 v=0 t=7 6.0%
slow-3 Missed window=2253,later=1932 f=0 v=0 t=2 0.0%

d5a7e05, seed 113
healthy-3 Met window=321,relay=319 f=0 v=0 t=0 0.0%
withhold-3 Missed window=1368,later=489,fp=1 f=0 v=0 t=1 0.1%
slow-3 Missed window=1962,recovered=1112,later=761,fp=2 f=0 v=0 t=3 12.6%
collude-3 Failed window=none,recovered=5845,later=5296,fp=2 f=4124 v=0 t=3 12.9%
mixed-3 Missed window=1379,later=997,fp=1 f=0 v=0 t=1 13.1%
successor-slow-3 Missed window=1907,later=763,fp=1 f=0 v=0 t=2 15.4%
partition-flapping-3 Missed first_commit_ms=192,healthy=778,later_p99_pc=460,recovered=1777 f=0 v=0 t=6 17.2%
overload-capacity-3 Met best_ups=14417 f=0 v=0 t=2 9.3%
overload-3 Missed ups=11603,pc_of_capacity=80,healthy=1546,later_p99_pc=96, f=253865 v=0 t=3 6.2%
healthy-3-R Met window=424,relay=448 f=0 v=0 t=0 21.5%
withhold-3-R Missed window=1706,later=744,fp=1 f=0 v=0 t=1 23.9%
slow-3-R Missed window=1795,later=726,fp=1 f=0 v=0 t=2 17.4%
collude-3-R Failed window=none,recovered=4012,later=3434,fp=3 f=2299 v=0 t=3 14.8%
mixed-3-R Missed window=1030,later=640,fp=1 f=0 v=0 t=1 21.3%
successor-slow-3-R Failed window=2161,later=370,fp=1 f=0 v=0 t=2 17.6%
partition-flapping-3-R Missed first_commit_ms=715,healthy=369,later_p99_pc=667,recovered=1182 f=0 v=0 t=6 14.1%
overload-capacity-3-R Met best_ups=13909 f=0 v=0 t=1 2.3%
overload-3-R Missed ups=10216,pc_of_capacity=73,healthy=855,later_p99_pc=111, f=274769 v=0 t=3 4.4%
```
