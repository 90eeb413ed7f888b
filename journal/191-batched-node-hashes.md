# 191: Hashing trie nodes in batches

**Problem.** At 400,000 updates/s the join was 45% of the nodes' CPU time (entry 190). By `perf`, an update spent 0.60 µs in SHA-256, 0.48 in the descent, 0.19 in copies and 0.12 in building branches.
One message is a chain of dependent instructions, so the SHA unit is mostly idle. Entry 170 had removed batching because it needed a library's private interface.

## Options

`cargo bench -p curlew-table -- stream join` with real prefixes, CPU µs per update. The variants of one table ran at once, pinned to one core of a Zen 5 machine, at load averages of 12 to 15 on 8 cores. Each ran once.

| Change, cumulative | Ticks of 680, cold caches | 100 skewed | 10,000 uniform | 10,000 skewed |
| --- | --- | --- | --- | --- |
| Before | 1.90 | 2.23 | 1.89 | 1.34 |
| Descend by copies of the keys' first 8 bytes | 1.91 | 2.29 | 1.58 | 1.26 |
| Build branches in place, and hash in separate loops with `sha2` | 1.82 | 2.18 | 1.56 | 1.25 |
| `tape_sha256::hash_many` (failed) | 2.35 | 2.97 | 1.90 | 1.50 |

| Second run | | | | |
| --- | --- | --- | --- | --- |
| Before | 1.91 | 2.42 | 1.64 | 1.10 |
| Third row above | 1.85 | 2.33 | 1.57 | 1.06 |
| `hash_many_prefixed` with an empty prefix | 1.51 | 1.84 | 1.23 | 0.91 |
| **Also prefetch distances of 24 tasks and 16 blocks (kept)** | 1.53 | 1.77 | 1.34 | 0.82 |

- A fifth of the descent's samples were loads of key digits: sorted records point all over an unsorted buffer. Copies help only large batches, whose buffer leaves the cache.
- **The first batched version was a quarter slower.** A third of it was `memcmp`. The library compares the prefixes of all messages, and `hash_many` passes an empty slice with a dangling pointer. The samples were on
  the masked loads of glibc's AVX-512 `memcmp`, which are slow on an unmapped page. An empty slice of a real message removes that.
- All lanes run for as long as the longest message, so a group's leaves are sorted by block count. Fewer than 12 messages go to `sha2`; that threshold is computed, not tuned.
- Batching gives some of its gain back: hashing one node used to hide the prefetch of the next, and the descent and the build took a third more samples. The longer distances are within the noise.

| Third run, load average 18 | Ticks of 680, cold caches | 100 skewed | 10,000 uniform | 10,000 skewed |
| --- | --- | --- | --- | --- |
| Before | 2.48 | 2.52 | 1.50 | 1.30 |
| **Kept** | 2.16 | 1.78 | 1.19 | 0.82 |
| With groups of 1,024 records, for fuller batches (no gain) | 2.16 | 1.82 | 1.26 | 0.80 |
| With non-temporal stores of new branches (slower) | 2.21 | 2.00 | 1.47 | 0.87 |

**Without AVX-512 there is no measurable gain.** On Zen 3 the library interleaves four messages with SHA instructions. In the cluster of entry 190, hashing fell from 3.8 cores to 3.4, building
branches rose from 0.7 to 1.2, and the total stayed the same, with a tenth more certificates.

## The library

`tape-sha256` is young (0.2.2). We call a documented function that returns standard digests, it has no dependencies, and it selects AVX-512, SHA instructions, AVX2 or NEON itself. No format changed.
A unit test compares it with `sha2` for every size up to the largest leaf, and proofs are still verified with `sha2`, so every receipt cross-checks a node's digests.
A node with a wrong digest would compute other roots than its peers, and count as faulty. To remove the library, delete one branch of `hash_batch`.

**The library was later removed** (entry 212). The code is now the third row of the first table, with the longer prefetch distances.
