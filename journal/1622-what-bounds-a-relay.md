# What bounds a relay's cores and its first load

**Problem.** A relay took 0.19 cores against a target of 0.15, and 0.47 with a kernel table against 0.35. Its first load reached 55 to 60% of a bare netlink loop, against 80% ([1481](1481-a-relays-processor-time.md)).

The variants ran on a shared machine, at a load average of 25 to 70, without link-time optimization. The commit "Try variants of a relay's view rate and first load behind environment variables" has them.

## Cores

A profile of one relay at 33 views/s and 20,000 updates/s:

| Part | Share | Follows |
| --- | --- | --- |
| The join and its hashes | About 35% | The updates |
| The certificate's pairing | About 25% | The views |
| Linux: syncs, sockets and wake-ups | 15% | Mostly the views |
| A second lookup of each record, to drop those that lost the join | 7% | The updates |
| Decoding, compression for the log, allocation | The rest | The updates |

The join already compares each record with the old one. It now notes whether any has lost, and only then is the delta filtered. Three rounds of `tree --levels 1`, with all variants side by side:

| Variant | Cores | From a view to the relay, p50; p99 |
| --- | --- | --- |
| Before | 0.213 to 0.215 | 23 to 26; 45 to 48 ms |
| No second lookup | 0.190 to 0.198 | 22 to 25; 45 to 47 ms |
| **Also 25 views/s** | 0.166 to 0.170 | 31 to 32; 51 to 55 ms |
| Also 20 views/s | 0.148 to 0.153 | 32 to 38; 60 to 66 ms |

That is a trade. An update reaches a relay of a busy cluster 9 ms later, beside a commit of 360 ms, and a fleet of 40,000 saves 1,000 cores.

**Wrong first choice:** 20 views/s, which had a p99 of 62 ms from a view to the kernel. But the benchmark's server releases every view, and a node with hundreds of subscribers does not.
If it releases slightly more often than the relay verifies, an update can wait a whole interval at both. That is 100 ms at 20 views/s, the whole target, and 80 ms at 25. This bound is computed, not measured.

## With a kernel table

Of 0.64 cores on that machine, the follower took 38%, Linux's replacement of IPv6 routes 36%, and the relay's own part of the kernel thread 25%. That part is mostly cache misses in the table and in the mirror of the routes.
Linux's part is 8 µs per update at an idle machine's 0.47 cores, or 0.17 cores. With the follower, that leaves about 0.04 cores of the target for work that takes 0.12.
Passing each delta's records to the kernel thread would save the table's lookups, a twentieth of the total. It was not built, since a prefix with several origins still needs them.

## The first load

A profile of 2 million routes without updates: the load took 13.4 s, and the bare loop 7.0 s. The sending thread ran for 9.2 s, and otherwise waited for a processor or for the next batch.
Creating the routes took Linux 8.4 s against 6.4 s. Of that difference, 0.4 s is the notification for the relay's own monitor, and about 1 s is cache misses on the nexthop groups.

| Variant | 500,000 routes, no updates | 1 million routes, 20,000 updates/s |
| --- | --- | --- |
| Batches of 4,096 | 2.30; 3.02; 2.81 s | 4.99; 4.52; 4.43 s |
| Batches of 65,536 | 2.74; 2.32; 1.64 s | |
| The same, sorted by group in runs of 8,192 | 2.61; 2.46; 2.40 s | |
| **Batches of 32,768** | | 4.62; 4.15; 4.37 s |
| The bare loop | 1.4 to 2.3 s | 2.7 to 4.2 s |

Larger batches won five of six pairs, but by less than the spread. They apply only until the first view is installed, since a failover waits for the batch.
**Wrong guess:** that sorting by group would save the misses on the groups. It showed no gain.

## On an idle machine

Three runs of `4001e764` on 32 EPYC cores, with 0 to 0.6% steal. The earlier figures are those of 1481 and [1302](1302-kernel-routes-from-deltas.md), not of alternating runs.

| | Before | After | Target |
| --- | --- | --- | --- |
| A relay's cores, in a tree of three | 0.185 to 0.196 | 0.137 to 0.147 | 0.15 |
| With a kernel table | 0.461 to 0.475 | 0.545; 0.521; 0.372: a miss | 0.35 |
| The first load with updates, of the bare loop's rate | 47; 60; 75% | 43; 85; 52%: a miss | 80% |
| The first load alone | Not measured | 75; 55; 65%: a miss | 80% |
| From a view at the node to the kernel, p99 | Not measured as a whole | 52 to 61 ms | 100 ms |

So **neither kernel row shows a gain**, and the larger batches are unproven. The cores were measured beside another kernel benchmark, and were lowest in the one run without steal.
The 85% is due to a slow bare loop. What stands in the way of the load is Linux's time per route: at 8.4 s against 6.4 s, a sender that never waits would reach 76%.

The timeouts of 1481 did not recur with each namespace kept alive by a bind mount. On the shared machine, a command in a new namespace waited 10 s just after one with 2 million routes had ended.
