# 111: BLAKE3 for trie nodes, and leaves of 16

Entry [170](170-memory-hash-and-log-review.md) replaced BLAKE3 with SHA-256 again. The leaf size stands.

**Problem.** After entry 110, about 23 SHA-256 blocks at 32 ns were the largest fixed cost of an update. The method and its noise are described there.

| Option | Assessment |
| --- | --- |
| SHA-256, four messages interleaved | 3.01 µs per joined update |
| 16-lane SHA-256 | Not tried: we would have to write it |
| BLAKE2s through `blake2s_simd`, 8 lanes | Reasoned only: about two thirds of SHA-256's time |
| **BLAKE3, 16 lanes** | 2.46 µs |

The library's `hash_many` takes whole blocks and equal sizes. So the format pads each node with zeros to a multiple of 64 bytes, and the join keeps one batch per size. The padding is
unambiguous, since a record never starts with 0 and a branch's header fixes its size. Any BLAKE3 implementation can verify a proof; the vectors were computed in Python.

**Risk.** `hash_many` is public but documented as unstable and meant for benchmarks, and we pass it the standard's initial value and flags. The version is pinned, and a test compares every
size up to 2 kB with `blake3::hash`. Without AVX2 or AVX-512 the library has 4 lanes, and a processor with SHA instructions may be slower than before. That was not measured.

**One BLAKE3 hash is slower than SHA-256,** which I had dismissed, and clients verify proofs:

| Verification, µs | 1 prefix | 100 prefixes |
| --- | --- | --- |
| SHA-256 | 4.7 | 273 |
| BLAKE3, one node at a time | 7.4 | 515 |
| BLAKE3, level by level in batches (kept) | 8.2 | 223 |

## Leaf size

Entry 010 found no effect on speed. Now there is one: branches are cheaper, and a leaf over 1,024 bytes cannot be batched (8% of the join's profile, mostly IPv6).

| Leaf limit | Join µs | Resident bytes per entry | Proof of 100 prefixes | Its verification, µs |
| --- | --- | --- | --- | --- |
| 32 | 2.07 | +0 | 111 kB | 358 |
| **16** | 1.92 | +5.0 | 93 kB | 299 |
| 12 | 1.91 | +12.1 | 85 kB | 296 |

Fan-out 16 would touch 3.1 nodes instead of 5.2, but by arithmetic copies a fifth more bytes and doubles the hashes in a proof. It was not built.
