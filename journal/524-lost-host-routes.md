# Host routes that the resolver lost

**Found** by the relay tester (a model). Routes left the kernel for good after an unrelated link was deleted during IPv6 churn, or after another program appended a route and deleted the old one.

**Cause.** One dump replaced the resolver's routes, although Linux skips an IPv6 route for each concurrent deletion. Notifications were applied to a list of paths, which merged distinct IPv4 routes and ignored prepending, which route a replacement hits, and blackhole objects. Nothing read the routes again.

**Fix.** The resolver keeps one record per IPv4 route or IPv6 path, in the kernel's order. Dumps run on their own thread, every 60 s and after silent deletions, and the notifications of that period are replayed on the result. An IPv6 route that a dump omits stays until eight dumps in a row have omitted it. Another dump follows after 100 ms if one finds a new IPv6 route, omits one again, or omits one after a silent change. Repeating at every omission, as the first version did, would never stop during churn.

| Rejected | Objection |
| --- | --- |
| Pause the writer during a dump | Delays failover, and other programs still write. |
| Confirm with `RTM_GETROUTE` | It finds the best match, which may be one of the relay's own routes. |
| Periodic dumps on the resolver's thread | A carrier loss would wait for them. |

It costs a dump per minute, a second copy of the host's routes during it, and larger records. An IPv6 route whose deletion had no notification, as after an overflow, resolves for eight more dumps. None of this was timed.

A comparison with `ip route get fibmatch` under random route commands showed that the first version replaced the wrong IPv6 route: Linux replaces the first of the same kind, even if a later one is equal to the new one. After that correction, 1,882 commands gave no difference.

**Tests.** `keep_ipv6_host_routes_that_dump_skips`, `distinguish_host_routes_of_equal_metric`, `replace_first_ipv6_host_route_of_same_kind`, `forget_host_route_of_deleted_blackhole_object`, `forget_ipv6_host_route_that_is_deleted_without_notification`.
