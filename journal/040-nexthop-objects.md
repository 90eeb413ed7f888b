# Kernel failover through nexthop objects

**Problem.** A failover rewrote each route that moved (journal 038), so a large table missed the 1 s target.

**Chosen.** One kernel nexthop object per next-hop list and prefix family. A failover replaces the gateway of each object.

`edge_benchmark kernel` moves every route of 4,096 lists; a fifth of the prefixes are IPv6. Times include an `ip route get` for each list. One run each, with the relay
unoptimized, on 8 cores at load average 12 to 40, Linux 7.3:

| Prefixes | Method | IPv4 moved | IPv6 moved |
| --- | --- | --- | --- |
| 200,000 | Rewrite routes | 4.08 s | 5.09 s |
| 200,000 | Objects for every list | Not timed separately | Not within about 17 s |
| 200,000 | **Objects for every IPv4 list and 16 IPv6 lists** | 0.47 s | 2.60 s |
| 2,000,000 | The same | 0.22 s | 9.80 s |

Installing the 2 million took 88 s. Their IPv6 part had not moved back when the run's time limit ended, about 25 s after the recovery.

**Wrong guess: that replacing an object takes constant time.** With 30,000 prefixes it took 1.45 s, and over half of the profile was `fib6_walk_continue` and
`fib6_clean_node`: Linux walks the whole IPv6 table for each object that IPv6 routes use. So only the first 16 IPv6 lists get one, and **IPv6 routes of further lists
still move one at a time**, about 40,000 per second here.

**`net.ipv4.nexthop_compat_mode`.** At its default of 1, the kernel notifies each route of a replaced object, for which it scans the IPv4 tables. That is from my knowledge of
the kernel, not measured. The setting also changes what other programs see in route dumps, so the relay does not write it, and uses objects only if it is 0.

**Ownership.** I first deleted only objects that the relay had created or seen its routes use. The test found a leak: an object whose routes are deleted while the relay
is stopped. Objects have a protocol but no table or metric, so those two now select a block of ids, and each audit lists and deletes the unused ones.

**Not done.** A restart creates new objects and moves each route to them, since the kernel does not store an object's list, and a wrong guess would redirect other routes.
The interface of a gateway comes from the local subnets, because a route lookup could match one of the relay's own routes.
