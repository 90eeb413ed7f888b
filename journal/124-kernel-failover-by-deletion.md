# Kernel failover by deleting a group member

**Problem.** 400,000 IPv6 routes took 9.8 s to leave a dead next hop, and IPv4 was fast only with `nexthop_compat_mode=0` (journal 040). Both come from replacing objects, for which Linux walks a routing table.

**What the source shows** (`net/ipv4/nexthop.c`). `remove_nh_grp_entry` touches no route. `nh_res_group_rebalance` rounds each member's share of the buckets, so with one bucket and weights 4, 2, 1, the first
remaining member gets all traffic. That is an ordered backup list. A plain multipath group cannot express it, since its smallest weight still carries flows.

Tried first with `ip -batch`: 1,024 groups, 200,000 IPv4 and 50,000 IPv6 routes, Linux 7.3, load average 22.

| Operation | System time |
| --- | --- |
| Replace one group, compatibility mode 1 | 18 ms |
| Replace one group, mode 0 | 6 ms |
| **Delete the shared first member, which moves all 1,024 groups, mode 1** | **5 ms** |

Writing the sysctl was rejected: it changes other programs' route dumps, and does not fix IPv6.

Deleting a group's last member deletes its routes, with a table walk per group. So each gateway has a second object, used as a last member and never deleted for health.

`edge_benchmark kernel`, development build, default sysctls, one run each at load average 20 to 80. Times include an `ip route get` per list and family. Every route moves.

| Prefixes | Lists | Fail over, IPv4 and IPv6 | Fail back |
| --- | --- | --- | --- |
| 2 million | 4,096 | 0.19 s | Replacing each group: not within about 230 s |
| 2 million | 4,096 | 0.51 s | Moving routes to new groups: not within about 55 s; the install took 108 s in this run |
| 200,000 | 4,096 | 0.29 s | Moving routes: 5.6 s, like the install |
| 2 million | 4 | 0.014 s | Replacing each group: 4.6 s |

**Wrong guess:** that one method would do for the way back. Up to 64 groups are now replaced, and otherwise their routes move. Until a route has failed back, a failure of its last backup takes that slow path too.

A test checks that connected sockets, which cache their route, follow the deletion. Since a group lists its gateways, a restarted relay now adopts it instead of rewriting every route.

**Not measured:** the loss of the only link on older kernels. By the source that I read, each emptied group flushes the IPv4 table once. Here, 1,024 groups were gone within about 0.3 s.
