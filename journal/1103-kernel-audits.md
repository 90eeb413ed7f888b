# The kernel table: audits, the backlog and drains

**Problem.** With 1.86 million IPv6 routes, a view reached the kernel after 27 s at p99, while the relay reported ready. One route behind a rewrite took 9 to 19 s.

## Audits

Two dumps ran every minute. After any change, Linux restarts an IPv6 dump and skips to its position with the table locked. Each write causes such a restart and then waits for it. A protocol filter does not shorten the walk.

The periodic dumps are deleted (`4cac27e`). Every known silent deletion has an event that announces it, and rejected routes are retried from a set. A dump that an event needs takes turns with the writer.

**Wrong guess:** turns of 250 ms each. The restart alone took a dump's whole turn, so it advanced by one datagram, and the writer had too little of the time: the p99 was 6.4 to 11.2 s after a link was disabled.
A dump's turn is now 131,072 routes, and the writer's up to 1 s. The relay's own routes need no dump after a link change if they all use groups. With both, one run at a load average of 130 and 15% steal had a p50 of 0.43 s and a p99 of 1.7 s.

Dumping other programs' routes once per protocol would need no restart, since each reply fits one datagram. It loses the order of routes with equal metrics, on which the resolver depends.

## The backlog

A sorted set made a new route wait for all lower prefixes. Newest-first would bury it under the next view of a running rewrite. Prefixes are therefore queued by the version and operator of their entry, the writes take turns, and a new one goes first (`08308ff`).
Each queued write holds a token of its view. The installed view, which readiness and delivery reports use, is the newest without outstanding tokens.

That was not enough: the thread spent about 20 µs per change, over half of it outside the kernel and most of that in four lookups in the table, so the urgent view waited behind the comparison of the previous one.
`c804274` takes both entries from the comparison, and queues the list's action with the prefix. Tables with origins still use the lookups.

`edge_benchmark --ipv6-percent 93 kernel-delay`: 2 million prefixes, 2,000 gateways, 20,000 updates/s throughout. `4cac27e`, three runs on 32 EPYC cores beside the serving benchmarks, steal at most 0.4%.

| | |
| --- | --- |
| View to kernel: p50; p99 | 11 to 12; 16.5 to 18.2 ms, over 15 s |
| The kernel thread | 0.37 to 0.43 cores |
| One route behind a rewrite | 2.4 to 7.4 s: a miss |
| First load; a bare netlink loop, in one run | 15 to 22 s; 6.1 s: a miss |

`c804274` has run only at load averages above 100, where the thread got about half a core. In a run with 15% steal, the load reached 39% of the bare loop's rate, and the route behind a rewrite was in the view after 0.15 s and in the kernel after 4.8 s.
So the comparison of views probably still falls behind 200,000 changes/s. The next step is to queue a large write before its prefixes are counted in their lists.
The lookups have left the profile. Over half of it is now the kernel's, led by `fib6_add_1` and `nexthop_find_by_id`, and the rest is cache misses in
the map of lists and in the mirror of the routes. The load also carries the updates that arrive meanwhile, and the bare loop does not.

## Drains

Replacing a group costs about 10 ms ([301](301-failback-by-redirection.md)), so a drain of 2,000 lists would take 20 s, and rewriting the routes longer. A group belongs to a set of candidates, which no drain changes.
When its selected route changes, the relay plans deletions and redirections of members so that each group's first has the right path: a shared member is redirected if its groups agree, and deleted otherwise. The groups are completed in the background.

`edge_benchmark --prefixes 500000 drain`, 16 backup next hops, the same three runs: an origin's or a next hop's drain, and its end, moved the traffic in 45 to 86 ms. The view counted as installed after 236 to 402 ms, since the relay must also look for prefixes that leave the longest match.

**A risk.** Routes with one next hop use a group too, since the gateway lookup made each cost 31 µs. A carrier loss then deletes those groups. On Linux 7.3 that was linear: 0.46 s for 500 groups with 100,000 routes, and 1.39 s for 2,000 with 300,000.
As I remember the source, older kernels walk the IPv4 table once per group. I could not run one.
