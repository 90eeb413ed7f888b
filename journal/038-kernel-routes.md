# Kernel routes and local failover

**Problem.** Follow the view through netlink, touch no other program's routes, and move to a backup next hop within 1 s.

**Ownership.** A protocol number is not enough: `NLM_F_REPLACE` matches on prefix and metric and ignores the protocol. So the relay has its own metric, creates
with `NLM_F_EXCL`, and replaces only what it has installed. The metric is fixed because it is part of the kernel's key. A link that goes down removes
routes, so link and address events start an audit, which dumps the table on a second thread while updates go on. Tested in a network namespace.

**Failover** rewrites each affected route, ahead of all other work. Measured once on 8 cores at load average 55, for 100,000 routes that share one
primary next hop: install 2.90 s, fail over 2.44 s, fail back 2.57 s. That is about 40,000 routes within the 1 s target under that load. The cost is
linear, so **a next hop that carries a large part of 2 million routes misses the target**. Lookups read the set of down next hops, and move at once.

**Not built.** Kernel nexthop objects, one per next-hop list, would make failover independent of the route count. `netlink-packet-route` 1.0 has no messages
for them, and each needs its output interface resolved. They were built later: journal 040.

**Probes** go only to addresses that the relay's operator lists. Probing every next hop of the table would let any route author make 40,000 relays connect
to a host of their choice five times a second.
