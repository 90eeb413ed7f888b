# 371: Decompress operators' keys once

**Problem.** Every node verifies every request's signature. Entry 180 found that square roots were 45% of that, half of them for keys that never change.
`ed25519-zebra` has no batch interface for decompressed keys.

**Choice.** We evaluate the ZIP-215 equation with `curve25519-dalek`'s group operations. Zebra still signs, and the tests compare every edge case with it: small-order and
non-canonical points, torsion components, unreduced scalars, and every flipped bit, each alone and in two batches.

CPU time in µs per one-update request, from the `unit_costs` example: the median of three runs on a loaded machine with AVX-512, with 1,000 operators under Zipf's law.
The zebra row includes one SHA-256 of the request, and ours the scope check.

| Group size | 1 | 2 | 4 | 8 | 16 | 40 | 200 | 600 | 2,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Zebra | 30.5 | 26.7 | 22.5 | 20.2 | 19.1 | 19.8 | 15.4 | 16.6 | 13.7 |
| Prepared keys | 25.9 | 21.4 | 16.9 | 15.1 | 13.7 | 13.4 | 11.0 | 13.3 | 12.3 |

Large groups suffer most from the load: a quieter run gave 9.3 against 13.0 at 600, and 7.8 against 9.6 at 2,000. The single verification ranged from 21.6 to 27.9.

In groups the gain is the cached decompression alone, since zebra also merges terms by key. A single verification also splits the challenge into two halves, over A and a cached
2^128 A, which halves the doublings; that was not measured apart. A key takes 160 bytes per cached point, computed on first use, so a client pays for none. Batches
are sorted by key before they are split over threads, so that merging survives the split.

| Rejected | Why |
| --- | --- |
| Window tables per key (`VartimeEdwardsPrecomputation`) | By reading: 10 KB per key, 1.2 GB for 120 nodes. It serves one fixed set of points, and scans all of them in every call. |
| Split challenges in batches | By reading: the library's multiscalar multiplication does 256 doublings whatever the scalars' length |
| Vectorized square roots for R, about 4 µs of what remains | Needs our own field arithmetic |
| Signing with `ring` | 29 µs against zebra's 22 |

**The rest of a one-update request** was measured and left alone, since together it is half a signature at a node:

| Step | µs |
| --- | --- |
| Decode and hash | 0.4 |
| `is_dominated_by`, in 2 million entries with cache misses | 1.3 |
| Join, in groups of 50 / 200 / 1,000 | 2.7 / 2.4 / 2.2 |
| Build a proof; verify it (each includes about 0.6 for the clock) | 3.2; 5.6 |
| Sign | 24 |

**Withdrawn.** An independent reading pointed out that this is our own implementation of signature verification, however well it is compared with zebra. One
disagreement between single and batch verification would split honest nodes for good, and 2 to 6 µs per request does not pay for that risk. Verification is
`ed25519-zebra`'s again. The prepared keys are in `b193620`; the way to get this gain is a batch interface for decompressed keys in the library.
