# One next-hop resolver

**Problem.** Lookups knew only health reports, and the kernel writer knew only local subnets and what the kernel rejected. Scripts in network namespaces showed the results:
a route on a link without carrier, lookups that disagreed with the kernel, nothing installed for a recursive or IPv4-mapped next hop, and repairs after 60 s. The options were reasoned about.

| Option | Objection |
| --- | --- |
| Ask the kernel for each next hop (`RTM_GETROUTE`) | It matches the relay's own routes, and ignores carrier. |
| Dump the host's routes at each event | A dump cannot exclude a protocol, so it reads the relay's 2 million routes too. |
| Cache a result per next hop of the view | A lookup in a new view would race with the cache. |
| **Mirror other programs' routes from notifications, and resolve on demand in an immutable snapshot** | Linux deletes some routes silently, so a disabled link, a deleted IPv4 address, a deleted nexthop object and an overflow still cause a dump. |

A socket filter drops the notifications of the relay's own writes. The mirror is a persistent map, so a snapshot does not copy a routing daemon's table.

**Longest match alone is wrong.** A primary whose link fails would resolve through the default route, an aggregate or an aggregate's blackhole, and its backup would never be used.
So a default resolves nothing, a failed link's subnet hides shorter routes, and only a blackhole of exactly the address outranks a backup.

**A link-local next hop** names no interface. Soliciting it on every link would let a route's author make all relays send packets, so the relay uses only what the host already knows.

**Without a kernel table** only a failed link counts: a user-space data plane has next hops that the kernel has never seen.

**Failed attempt.** A restarted relay first adopted a group only if its members were exactly the expected ones. A test that reports a failure just after the restart then failed in one of two runs.
I did not capture its message; by reading, no group matched, and the routes were rewritten. A list now adopts the group that only its own routes use, and the test passed in every later run.

Every route of a list shares one kernel action: a group, a gateway, a blackhole or none. A discard route needs only a list key that selects the blackhole. Weights need that key too, and a group with more buckets.
