# Fuzz targets that get past checksums and signatures

**Problem.** Tests already corrupted requests, deltas, proofs, chunks and MRT files, but nothing mutated peer messages, log records or
text files. Most decoders sit behind zstd, a CRC, a root or a signature, so plain mutation would mostly test that first check.

## Choices

| Barrier | What the target does |
| --- | --- |
| zstd | `delta_columns` mutates the columns, then compresses them. |
| CRC | The storage targets frame each part of the input, unless its tag says otherwise. |
| Root | `proof` and `chunk` verify again with the root that the input hashes to. |
| Signatures, heights, call ids | `replica` edits and signs again what a real replica sends, inside the simulator and under its oracle. |

Feeding raw bytes to one replica would be faster, but a catch-up reply or a vote must match the receiver's state (reasoned, not measured).

A separate cargo-fuzz workspace would need a second lock file and a second, instrumented build of every dependency (not tried). Instead,
`fuzz` is a workspace member whose binaries need a feature, and `RUSTC_WORKSPACE_WRAPPER` instruments only our crates: 13 crates and 15
binaries built in 79 s on two jobs. sccache rejected that wrapper until `CARGO` was set, and Cargo had cached the first failure.

## Results

All runs used one core of a machine whose load average was 35 to 67 when sampled.

| Run | Inputs | Failures |
| --- | --- | --- |
| libFuzzer, 10 s for each of 15 targets | 2.7 million | 0 |
| `delta_columns` 30 s, `import` 40 s, `node_storage` 60 s | 479,070; 341,734; 175,654 | 0 |
| `replica`, 420 s | 6,168 | 0 |
| Sweep: the maximum integer at the first 300 offsets of each message kind, 4 nodes, 148 s (load falling to 6) | 12,700 | 0 |

The sweep exists because `replica` runs only 14 inputs per second under libFuzzer, and its coverage was still growing. A first sweep
of all offsets, with 10 nodes too, was stopped after 8 minutes without a failure.

**Random mutation found nothing.** All five defects came from reading each decoder to state its property:

- A delta accepted unused column bytes (confirmed by its target), and further zstd frames.
- A chunk accepted padding bits in its match bitmap.
- The log's batch index overflowed after recovery from a crafted frame (confirmed by a seed; a panic in debug builds only).
- The relay's segment number could overflow in the same way, from a file name. No test covers that fix.

None affects safety. The only oracle violation was the target's own: a seed replayed a validly signed request from another run, which
the oracle took for a forgery.
