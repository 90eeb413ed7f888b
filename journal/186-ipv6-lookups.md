# 186: IPv6 lookups, and the cost of a call

**Problem.** A relay answered 3.2 million single lookups per second and core; the target is 5 million. IPv6 had 15% of the addresses, and the tree bitmap was the largest symbol of the lookup thread.

## Roofline

On the shared 8-core machine, a read that depends on the previous one takes 192 to 195 ns in 128 MiB of huge pages and 318 to 349 ns in small pages. Independent reads take 15 to 18 ns each.
An IPv4 lookup has two dependent uncached reads, its slot and its entry. So lookups that do not overlap are limited to 2.6 million/s, and perfectly overlapped ones to 33 million/s.
Grouped IPv4 lookups are near that limit (24 to 44 million/s). Single lookups overlap only as far as the processor runs ahead, which ends at each mispredicted address family.

## Changes

1. **One hash map per prefix length** replaces the tree. A failed probe reads only control bytes, one per bucket, so only the result is an uncached read. The real list has
   about 40 IPv6 lengths, 15 of them above 48, so a bitmap per /16 names the lengths to probe. The worst case is 129 probes.
2. **Forced inlining.** With the maps alone the benchmark still missed the target. Its loop spent its time on unaligned 16-byte loads of values that it had just stored in
   other pieces: `lookup_address` was a call despite `#[inline]`, and passed an `IpAddr` of 17 bytes and the match through memory. Such a load probably waits until the store retires,
   and so for the previous lookup's cache misses. Inlining also drops the fields that a caller does not use; the benchmark uses the next hop.
3. **No search for a healthy next hop** while none is down.

Million single lookups per second of CPU time, for 2 million prefixes. The shared machine had a load average of 18 to 40, and its speed changed by a factor of two within seconds,
so compare only within a row.

| Measurement | Tree | Maps | Maps, change 3 | Maps, inlined | All |
| --- | --- | --- | --- | --- | --- |
| Shared machine, `benchmark reads` | 2.6 | 4.3, 3.4 | | | |
| Shared machine, a copy of the relay's lookup in one process | | 5.05 | 5.20 | 7.08 | 8.06 |
| The same | | 4.82 | 4.59 | 6.68 | 7.16 |
| The same | | 2.43 | 2.64 | 3.48 | 4.68 |
| **Idle 32 vCPUs, `benchmark reads`, alternating** | 4.1, 3.9, 4.2 | | | | **7.8, 9.3, 8.7** |

Groups did not change there: 8.3 to 9.1 million/s before, 8.5 to 11.1 after. The maps cannot be prefetched, so IPv6 now limits the groups.
The index takes 92 to 93 bytes per entry, against 99 in entry 115.

## What gained nothing

An allocator that put the maps on huge pages. A first comparison through a glibc setting had suggested a factor of two, but that was the machine's noise. In three simultaneous pairs of runs
IPv6 lookups gave 3.0, 4.7 and 4.7 million/s with it, and 4.9, 3.8 and 2.8 without. It needed `unsafe` and two dependencies, so it was removed. The last row above still had it.
Without it, 15 runs on idle 32 vCPUs gave **6.4 to 10.0 million single lookups per second** (median 7.8), and 8.8 to 11.9 million in groups. An update of the index takes 2.0 to 2.5 µs.
