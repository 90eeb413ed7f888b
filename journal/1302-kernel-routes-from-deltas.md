# Kernel routes from deltas

**Problem.** One route behind a rewrite of the table reached the kernel after 2.4 to 7.4 s ([1103](1103-kernel-audits.md)). In a profile of the rewrite, the kernel thread spent 9% of its time in system calls.
The rest compared each view with the previous one, at about 5 µs per change, to count the routes of each next-hop list. Each comparison was longer than the last, and the urgent view waited behind it.

| Option | Assessment; only the last was built |
| --- | --- |
| Compare views in turns, like the writes | The urgent route shares its view with 10,000 others, and that view shares the thread with 100 more. |
| A fast path for small writes beside the comparison | Every change at Peak is a small write, so it would be handled twice. |
| **Take the prefixes from the follower's delta, and count at the write** | Queuing only decodes the delta. A route holds a reference to its list, so the previous route need not be looked up. |

Lists are now created when their first route is written, so an empty kernel needs no pass over the table. After a transfer or an epoch change, and while an origin or next hop is unavailable, the thread still compares the tables.
One run each at a load average above 100: 6.27 s before, and 0.45 s after, of which the view took 0.35. The whole rewrite took 58 and 48 s.

**A deadlock** appeared in the tests: creating a list writes to the mirror of the kernel, whose read lock the control routes held.

## A relay's cores

The follower compared the joined table with the old one, so that it passes on no record that lost the join. That reads the siblings of every changed node. Dropping the records that the old table dominates gives the same delta from nodes that the join has just read.
Three pairs of runs side by side, at 30 views/s on a saturated machine: 0.265 to 0.287 cores before, and 0.224 to 0.251 after.

With a kernel table, over half of the kernel thread's time at 20,000 IPv6 updates/s are Linux's own: `fib6_add_1`, the per-processor route caches, and the nexthop objects. So 0.35 cores in all are out of reach at this rate.

## The first load

Linux is busy for 76% of the load, but takes 8 µs per route against 4.8 in the bare loop. The profile suggests cache misses on the 2,000 nexthop groups, and the notification that the relay's own monitor makes it build.

- Updates to prefixes that the first sweep has yet to reach are no longer written twice.
- **Wrong guess:** that the groups were cold because each batch started a new sending thread. One lasting thread took 21.7 and 23.5 s, against 21.5 and 24.0. It stays, since it is less code.

## On an idle machine

Three runs of `518fd07b` on 32 EPYC cores, two with under 0.1% steal and one with 2%. The kernel's rows had 8 of the cores, and are compared with [1103](1103-kernel-audits.md), not with alternating runs.

| | Before | After |
| --- | --- | --- |
| One route behind a rewrite | 2.4 to 7.4 s | 108 to 132 ms |
| View to kernel, p99; the kernel thread's cores | 16.5 to 18.2 ms; 0.37 to 0.43 | 8.3 to 9.9 ms; 0.23 to 0.30 |
| First load, of the bare loop's rate | 28 to 39% | 47, 60 and 75%: a miss |
| A relay's cores at 100 views/s, alternating | 0.290 to 0.346 | 0.291 to 0.316 |
| The same at 30 views/s | 0.132 to 0.148 | 0.129 to 0.137 |

So the follower's gain is within the noise when its caches are not contended.
