# 013: Longest match and proof speed

## Problem

A relay should answer 5 million lookups per second and core, which is 200 ns. One dependent read in a large heap takes 257 ns here (entry 011), and a path of the
Merkle trie has more than ten nodes.

## Options

2 million prefixes, addresses inside random prefixes, CPU time, mimalloc unless stated. The load average was 4 for the first row, 57 for the last and 26 otherwise.

| Option | Million lookups/s, uniform | Skewed |
| --- | --- | --- |
| Trie, one descent per prefix length (glibc) | 0.20 | |
| Trie, one descent per distinct leaf, with prefetch | 1.06 | |
| `LookupIndex`, a tree bitmap with 8-bit strides | 2.85 | 4.06 |
| The same in prefetched groups of 64 | 8.64 | 9.54 |
| `LookupIndex` with glibc: single; in groups | 1.16; 3.64 | 2.02; 7.41 |

Only grouped lookups reach the goal. The last row suggests that huge pages matter far more here than for joins, but its load was higher too. Measure the relay with mimalloc on an idle machine.

The index costs 92 bytes per entry, 0.8 to 1.4 s to build and 3.3 µs per update. It is mutable: copy-on-write would clone up to
256 children per changed node (reasoned only).

## Proofs

For 100 prefixes, prefetching cut building from 176 to 97 µs. Decoding only the requested records, instead of validating all revealed ones, cut verification from 506 to 378 µs.
The later figures were taken under the higher load.
