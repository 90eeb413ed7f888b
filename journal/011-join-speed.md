# 011: Join speed

## Problem

The first join was a plain recursion that hashed each node on the way up. It took 8.3 µs per update (batches of 100, uniform, 2 million entries, 20 live versions,
load average 4). The goal was 2 µs. I expected SHA-256 to dominate. `perf` showed 10% in SHA-256, 21% in the traversal, 15% in dropping old versions and about 25% in
glibc's allocator.

## Roofline

Unit costs from a throwaway program, on a 2.6 GHz EPYC with SHA instructions, under light load:

| Operation | ns |
| --- | --- |
| SHA-256 block, 3-block messages: `digest`; padded input; 2 or 4 interleaved | 47; 37; 32 |
| The same for 10-block messages | 43; 39; 32 |
| Read in 96 MB: dependent; independent | 257; 21 |
| Atomic increment, cached | 7 |

Estimated counts for one update in a batch of 100 to 400: one leaf of 10 blocks and about 5.5 unshared branches of 3.

| Resource | Count | µs |
| --- | --- | --- |
| Compressions | 27 | 0.86 |
| Uncached lines read: about 40 to join, 28 to release | 68 | up to 1.4, less for adjacent lines |
| Atomic operations | 34 | 0.24 |

So this design's limit is 1.1 µs if memory time is hidden completely, and about 2.5 µs if the phases do not overlap, as now.

## Method

Other builds and clusters were running on the machine. Sequential runs of one binary gave 3.5 to 4.8 µs, more than most changes gain. So all 12 variants ran
at once, pinned to one core, which also resembles 120 nodes on 16 cores. The figures are CPU time in batches of 100, medians of three such runs, at load averages of 25 to 85.

| Change, cumulative | Uniform µs | Skewed µs | Gain by itself, uniform |
| --- | --- | --- | --- |
| Recursion, glibc | 10.39 | 11.63 | |
| mimalloc, which uses huge pages | 7.92 | 6.64 | 24% |
| Prefetch the paths of up to 128 keys level by level | 6.01 | 5.01 | 24% |
| Release breadth-first with prefetch | 5.37 | 4.76 | 11% |
| Copy runs of a leaf and update its counts, instead of parsing each record | 4.95 | 4.25 | 8% |
| Plan, hash four messages at a time, then allocate | 4.64 | 4.10 | 6% |
| Pool of released branches; no atomic operation for a unique branch | 4.33 | 3.76 | 7% |
| **Back to glibc (kept)** | 4.71 | 4.24 | -9% |

Every step had the same sign in all three uniform runs. The recursive version is in the history ("Add the Merkle trie with proofs, deltas and chunks").

## Result

2.2 times faster than the first version under equal conditions. **2 µs was not shown.** The best unpinned run (mimalloc, load 26) gave 2.9 / 2.6 µs in batches of 100 and
2.1 / 1.3 µs in batches of 10,000. No idle machine was available.

After the pool, mimalloc gains about 10% and costs about 8 bytes per entry, so the benchmark uses the system allocator, like the product.

Not tried, in order of expected gain: prefetch the next group while hashing this one; a 16-lane AVX-512 SHA-256 (it would be our own cryptographic code); an
arena with epoch-based reclamation, which touches no sibling's reference count but needs much `unsafe`.
