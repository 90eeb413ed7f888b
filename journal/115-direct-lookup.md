# 115: Arrays for IPv4 lookups

**Problem.** Single lookups reached 1.2 to 2.9 million/s (013); the target is 5 million, or less than one dependent read of memory. So consecutive lookups must overlap, and the processor
does that only across predictable branches. The tree bitmap tries up to nine lengths per node.

Huge pages alone (jemalloc) showed no gain: 1.87 against 2.24 million/s in consecutive runs. IPv4 prefixes of up to 24 bits now live in two arrays, one slot per /16 and one per /24, and the match is the greater of the two slots.
Longer IPv4 prefixes stay in the tree: a third array level would cost 1 KiB per scattered /32. Short prefixes are not copied into the /24 slots, so a flapping default route writes 65,536 slots and not 16 million.

Million lookups per second of CPU time, including the first next hop, for 2 million prefixes; both variants at once at load average 49:

| Addresses | Tree bitmap: single; groups of 64 | With arrays |
| --- | --- | --- |
| Uniform over all prefixes | 1.96; 4.63 | 3.78; 8.76 |
| Zipf | 1.99; 4.74 | 4.44; 9.33 |
| IPv4 only | | 8.67; 26.8 |
| IPv6 only | | 1.21; 3.35 |

The index grew from 61 to 99 bytes per entry. IPv6 takes a sixth of the lookups and half of the time, and misses the target.

On the 32-core machine a relay then answered **3.6 million single lookups per second**, and 13.8 million in groups. Two more attempts at IPv6, both dropped: choosing the length without branches (0.90 against 0.92 million/s), and
huge pages for the tree through a glibc setting (1.26, which raised the mix by 14%).
