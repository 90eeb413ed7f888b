# 485: Runs at 16 nodes with the backlog window

Peak with 1,000 clients and 300,000 prefixes on 32 shared vCPUs, without LTO unless stated. `Failed` misses a requirement, and `Missed` only an aim. Entries 482 to 484 have the runs that led to each change.

## What still fails

| Case | Evidence at `ad2ff3b` | Cause |
| --- | --- | --- |
| `slow-links` | No recovery, and 13 term changes | Entry 483 |
| `collude` | 349 and 81 failed updates, with 2 and 7% steal | Probably the colluding operator takes the capacity that the backlog needs, so its oldest requests expire. |
| `kill-all` | It passes by under 200 ms on a quiet host, and failed with 3% steal at `eb921e4`. | A drain still fills the machine. |

`partition-backlog` and `partition-flapping` recover to 1,812 and 1,341 ms, where entry 413 had 868 and 416 to 503 on quiet hosts. The seeds differ, and we have not found whether the backlog window costs that.
The proxy's connection errors in partitions and epoch changes are unexplained.

## `ad2ff3b`

| Scenario and seed | Result | Figures (latencies are p99, in ms) | Failed | Violations | Term changes | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| healthy 312 | Met | window=313, relay=315 | 0 | 0 | 0 | 0.4% |
| kill-proposer 312 | Met | window=884, commit_gap_ms=404 | 0 | 0 | 1 | 0.8% |
| cut-busiest-region 312 | Missed | window=1645, commit_gap_ms=171 | 0 | 0 | 1 | 0.1% |
| withhold 312 | Missed | window=1403, later=454, faulty_proposers=1 | 0 | 0 | 1 | 0.2% |
| slow 312 | Missed | window=904, later=426, faulty_proposers=1 | 0 | 0 | 1 | 0.7% |
| collude 312 | Failed | window=7692, recovered=2157, later=1814, faulty_proposers=1 | 349 | 0 | 1 | 1.9% |
| mixed 312 | Missed | window=1093, later=542, faulty_proposers=1 | 0 | 0 | 1 | 0.9% |
| successor-flood 312 | Missed | window=1280, recovered=890, later=520, faulty_proposers=1 | 0 | 0 | 2 | 1.6% |
| successor-slow 312 | Missed | window=1773, later=481, faulty_proposers=1 | 0 | 0 | 2 | 2.4% |
| successor-collude 312 | Missed | window=6918, recovered=1309, later=1052, faulty_proposers=1 | 0 | 0 | 2 | 0.5% |
| partition-backlog 312 | Missed | first_commit_ms=1014, healthy=300, later_p99_percent=809, recovered=1812, connection_errors=103 | 0 | 0 | 1 | 0.3% |
| partition-flapping 312 | Missed | first_commit_ms=84, healthy=308, later_p99_percent=602, recovered=1341, connection_errors=928 | 0 | 0 | 6 | 0.5% |
| kill-all 312 | Missed | first_commit_ms=2155, healthy=295, later_p99_percent=620, recovered=1829 | 0 | 0 | 1 | 0.1% |
| kill-all-backlog 312 | Missed | first_commit_ms=1360, healthy=292, later_p99_percent=686, recovered=1928 | 0 | 0 | 1 | 0.1% |
| rolling-restart 312 | Missed | window=491, healthy=290, later_p99_percent=137 | 0 | 0 | 3 | 0.0% |
| old-disks 312 | Met | window=817 | 0 | 0 | 0 | 0.1% |
| empty-disks 312 | Met | window=755 | 0 | 0 | 0 | 0.0% |
| epoch 312 | Met | commit_gap_ms=1119, connection_errors=28342 | 0 | 0 | 0 | 0.0% |
| loss 312 | Met | window=573, p99_ms=517 | 0 | 0 | 0 | 0.0% |
| half-cores 312 | Met | healthy=370, later_p99_percent=82 | 0 | 0 | 1 | 0.0% |
| overload-capacity 312 | Met | best_updates_per_s=14988 | 0 | 0 | 3 | 0.1% |
| overload 312 | Missed | updates_per_s=13762, percent_of_capacity=92, healthy=843, later_p99_percent=78, term_changes=3, lateness=1.26 | 241521 | 0 | 3 | 0.1% |
| slow-links-capacity 312 | Met | best_updates_per_s=8440 | 64626 | 0 | 8 | 0.8% |
| slow-links 312 | Failed | updates_per_s=0.88, percent_of_capacity=0.01, healthy=286, later_p99_percent=none, term_changes=13, lateness=0.83 | 315537 | 0 | 13 | 1.0% |
| silent-own-cores 312 | Missed | later=437, window=1006 | 0 | 0 | 0 | 0.3% |
| flood-own-cores 312 | Missed | later=447, window=1134, percent_of_silent=102 | 0 | 0 | 0 | 0.6% |
| sustained_flood-own-cores 312 | Met | later=310, window=983, percent_of_silent=71 | 0 | 0 | 0 | 0.5% |

## `ad2ff3b` in the first two rows, and then `eb921e4`

| Scenario and seed | Result | Figures (latencies are p99, in ms) | Failed | Violations | Term changes | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| collude 311 | Failed | window=7238, recovered=4526, later=4090, faulty_proposers=1 | 81 | 0 | 3 | 6.6% |
| partition-flapping 311 | Missed | first_commit_ms=72, healthy=365, later_p99_percent=541, recovered=1120, connection_errors=4180 | 0 | 0 | 5 | 7.8% |
| collude 311 | Failed | window=4997, recovered=2900, later=1992, faulty_proposers=2 | 93 | 0 | 2 | 5.4% |
| partition-flapping 311 | Missed | first_commit_ms=1638, healthy=323, later_p99_percent=639, recovered=1753, connection_errors=1508 | 0 | 0 | 6 | 4.9% |

## `eb921e4`: with the withdrawn congestion rule of entry 483

| Scenario and seed | Result | Figures (latencies are p99, in ms) | Failed | Violations | Term changes | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| healthy 311 | Missed | window=595, relay=528 | 0 | 0 | 0 | 9.7% |
| connect-storm 311 | Met | window=1284 | 0 | 0 | 0 | 8.5% |
| cut-region 311 | Missed | window=1021, commit_gap_ms=173 | 0 | 0 | 1 | 8.6% |
| partition-three-way 311 | Missed | first_commit_ms=1201, healthy=337, later_p99_percent=633, recovered=1437, connection_errors=11961 | 0 | 0 | 1 | 3.4% |
| partition-backlog 311 | Missed | first_commit_ms=1114, healthy=315, later_p99_percent=624, recovered=1568 | 0 | 0 | 0 | 1.8% |
| partition-flapping 311 | Missed | first_commit_ms=2360, healthy=311, later_p99_percent=538, recovered=1525 | 0 | 0 | 6 | 3.0% |
| kill-all 311 | Failed | first_commit_ms=1545, healthy=315, later_p99_percent=692, recovered=2212 | 0 | 0 | 1 | 2.9% |
| kill-all-backlog 311 | Missed | first_commit_ms=2423, healthy=335, later_p99_percent=552, recovered=1917 | 0 | 0 | 1 | 4.8% |
| empty-disks 311 | Met | window=1831 | 0 | 0 | 2 | 5.4% |
| epoch 311 | Met | commit_gap_ms=1147, connection_errors=25085 | 0 | 0 | 0 | 4.2% |
| withhold 311 | Missed | window=1541, later=534, faulty_proposers=1 | 0 | 0 | 1 | 4.1% |
| slow 311 | Missed | window=1863, later=546, faulty_proposers=1 | 0 | 0 | 1 | 3.7% |
| collude 311 | Failed | window=none, recovered=5075, later=4669, faulty_proposers=1 | 1378 | 0 | 3 | 4.3% |
| selective 311 | Missed | window=2857, recovered=436, later=400, faulty_proposers=3 | 0 | 0 | 3 | 4.9% |

## `cb07962` with LTO, on a starved host

Entry 482 explains the violation. The results of an earlier batch of this commit were lost.

| Scenario and seed | Result | Figures (latencies are p99, in ms) | Failed | Violations | Term changes | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| partition-half 311 | Missed | first_commit_ms=872, healthy=278, later_p99_percent=170, recovered=356, connection_errors=1395 | 0 | 0 | 0 | 3.1% |
| partition-three-way 311 | Missed | first_commit_ms=1029, healthy=327, later_p99_percent=494, recovered=1105, connection_errors=12125 | 0 | 0 | 0 | 18.2% |
| partition-one-way 311 | Failed | first_commit_ms=1688, healthy=701, later_p99_percent=911, recovered=5198, connection_errors=791 | 2444 | 0 | 4 | 40.6% |
| partition-backlog 311 | Violated | first_commit_ms=856, healthy=none, later_p99_percent=none, recovered=3910, connection_errors=649 | 0 | 102 | 3 | 40.3% |
| partition-flapping 311 | Failed | first_commit_ms=2195, healthy=884, later_p99_percent=478, recovered=4321 | 120 | 0 | 8 | 39.9% |
| quorum 311 | Failed | window=7766, bare_quorum=1893, recovered=2367, first_commit_ms=1412 | 0 | 0 | 2 | 33.1% |
| kill-all 311 | Failed | first_commit_ms=3727, healthy=1102, later_p99_percent=370, recovered=5616 | 2396 | 0 | 2 | 24.6% |
| kill-all-backlog 311 | Failed | first_commit_ms=1873, healthy=392, later_p99_percent=1070, recovered=4694 | 15 | 0 | 1 | 15.7% |
| rolling-restart 311 | Failed | window=2540, healthy=1671, later_p99_percent=131 | 0 | 0 | 4 | 20.8% |
| rejoin 311 | Met | healthy=432, later_p99_percent=119, rejoin_s=4.00, transferred_tables=1.05, rss_before_mib=155, rss_after_mib=167 | 0 | 0 | 0 | 14.4% |
| old-disks 311 | Met | window=745 | 0 | 0 | 0 | 11.1% |
| empty-disks 311 | Met | window=1309 | 0 | 0 | 1 | 14.8% |
| epoch 311 | Failed | commit_gap_ms=214 | 851 | 0 | 0 | 17.6% |
| loss 311 | Missed | window=1298, p99_ms=1234 | 0 | 0 | 0 | 21.7% |
| loss-silent 311 | Failed | window=none, later=8815 | 9457 | 0 | 4 | 31.4% |
| bulk-pause 311 | Failed | window=2701, rewrite_s=5.16 | 0 | 0 | 1 | 23.2% |
| half-cores 311 | Failed | healthy=2111, later_p99_percent=100 | 59235 | 0 | 3 | 17.0% |
| overload-capacity 311 | Met | best_updates_per_s=12580 | 69 | 0 | 5 | 31.1% |

## The middle of entry 482: the first backlog window, and a target of 400 ms after three failed terms

| Scenario and seed | Result | Figures (latencies are p99, in ms) | Failed | Violations | Term changes | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| healthy 303 | Missed | window=559, relay=528 | 0 | 0 | 0 | 13.0% |
| successor-flood 303 | Missed | window=1630, recovered=948, later=671, faulty_proposers=1 | 0 | 0 | 2 | 10.0% |
| successor-slow 303 | Failed | window=9462, recovered=7426, later=1410, faulty_proposers=2 | 345 | 0 | 2 | 11.7% |
| successor-collude 303 | Failed | window=none, recovered=6550, later=5468, faulty_proposers=2 | 24037 | 0 | 2 | 4.9% |
| equivocate-staggered 303 | Failed | window=2654, recovered=2626, later=2464, faulty_proposers=3 | 56 | 0 | 1 | 9.3% |
| kill-all 303 | Failed | first_commit_ms=1443, healthy=458, later_p99_percent=1043, recovered=4139 | 19 | 0 | 1 | 12.0% |
| kill-all-backlog 303 | Failed | first_commit_ms=3499, healthy=366, later_p99_percent=556, recovered=4188 | 0 | 0 | 1 | 3.4% |
| empty-disks 303 | Met | window=1896 | 0 | 0 | 1 | 8.0% |
| overload-capacity 303 | Met | best_updates_per_s=9254 | 22 | 0 | 3 | 27.0% |
| overload 303 | Failed | updates_per_s=5486, percent_of_capacity=59, healthy=913, later_p99_percent=122, term_changes=4, lateness=6.79 | 181755 | 0 | 4 | 19.9% |
| slow-links-capacity 303 | Met | best_updates_per_s=4308 | 107501 | 0 | 7 | 15.9% |
| slow-links 303 | Failed | updates_per_s=0, percent_of_capacity=0, healthy=276, later_p99_percent=1143, term_changes=10, lateness=2.33 | 132236 | 0 | 10 | 20.9% |
| silent-own-cores 303 | Missed | later=454, window=820 | 0 | 0 | 0 | 3.8% |
| flood-own-cores 303 | Met | later=393, window=942, percent_of_silent=87 | 0 | 0 | 0 | 1.2% |
| sustained_flood-own-cores 303 | Met | later=370, window=1102, percent_of_silent=81 | 0 | 0 | 0 | 0.7% |

## `9090a83`, before these changes

| Scenario and seed | Result | Figures (latencies are p99, in ms) | Failed | Violations | Term changes | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| successor-silent 303 | Met | window=1688, recovered=364, later=341, faulty_proposers=1 | 0 | 0 | 2 | 1.5% |
| successor-equivocate 303 | Missed | window=2043, recovered=753, later=588, faulty_proposers=1 | 0 | 0 | 2 | 0.6% |
| successor-withhold 303 | Missed | window=2128, recovered=580, later=531, faulty_proposers=1 | 0 | 0 | 2 | 0.9% |
| successor-flood 303 | Failed | window=2529, recovered=none, later=2693, faulty_proposers=2 | 0 | 0 | 3 | 4.7% |
| successor-bad_signature 303 | Missed | window=2286, recovered=444, later=443, faulty_proposers=3 | 0 | 0 | 2 | 2.3% |
| successor-stale_read 303 | Met | window=1184, later=952, faulty_proposers=1 | 0 | 0 | 1 | 5.4% |
| successor-slow 303 | Failed | window=9028, recovered=927, later=712, faulty_proposers=3 | 24 | 0 | 4 | 4.2% |
| successor-sustained_flood 303 | Failed | window=1836, recovered=none, later=1866, faulty_proposers=1 | 0 | 0 | 2 | 4.6% |
| successor-oscillate 303 | Missed | window=1723, recovered=517, later=497, faulty_proposers=1 | 0 | 0 | 2 | 0.1% |
| successor-split_announcements 303 | Met | window=930, later=415, faulty_proposers=1 | 0 | 0 | 1 | 0.7% |
| successor-trickle 303 | Met | window=943, later=445, faulty_proposers=1 | 0 | 0 | 1 | 0.4% |
| successor-collude 303 | Failed | window=none, recovered=4837, later=3932, faulty_proposers=1 | 3832 | 0 | 3 | 1.7% |
| successor-selective 303 | Missed | window=2111, recovered=424, later=400, faulty_proposers=1 | 0 | 0 | 2 | 0.8% |
| successor-private_proposals 303 | Missed | window=4125, recovered=568, later=365, faulty_proposers=2 | 0 | 0 | 3 | 0.5% |
| successor-private_announcements 303 | Missed | window=2101, recovered=495, later=481, faulty_proposers=1 | 0 | 0 | 2 | 0.7% |
| successor-slow_ingress 303 | Met | window=1057, later=564, faulty_proposers=1 | 0 | 0 | 1 | 6.0% |
| successor-alternating_ingress 303 | Met | window=1021, later=560, faulty_proposers=1 | 0 | 0 | 1 | 1.3% |
| successor-exceed_rate 303 | Met | window=942, later=573, faulty_proposers=1 | 0 | 0 | 1 | 7.3% |
| successor-mixed 303 | Missed | window=3238, recovered=801, later=814, faulty_proposers=1 | 0 | 0 | 2 | 4.5% |
| successor-slow-alone 303 | Missed | window=1692, later=549, faulty_proposers=1 | 0 | 0 | 2 | 3.3% |
| silent-staggered 303 | Missed | window=986, later=479, faulty_proposers=1 | 0 | 0 | 1 | 5.9% |
| equivocate-staggered 303 | Failed | window=1302, recovered=none, later=1397, faulty_proposers=2 | 0 | 0 | 2 | 1.0% |
| withhold-staggered 303 | Missed | window=2415, recovered=707, later=554, faulty_proposers=2 | 0 | 0 | 2 | 1.7% |

## `collude`: `9090a83` and `ad2ff3b`, alternately

Both fail on this host, and its steal varied too much to compare them. So we do not know whether the backlog window made `collude` worse on a quiet host, where entry 413 has passes.

| Seed | `9090a83`: failed updates; recovered p99 ms; steal | `ad2ff3b` |
| --- | --- | --- |
| 313 | 109,416; 9,839; 14.9% | 40; 5,894; 4.7% |
| 314 | 216,891; no recovery; 32.7% | 1,135; 5,120; 10.9% |
| 315 | 1,848; 5,059; 10.6% | 1,645; 8,020; 14.0% |
