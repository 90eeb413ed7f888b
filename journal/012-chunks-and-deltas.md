# 012: Chunks and deltas

## Problem

After 0.1% of the prefixes changed, catch-up must cost under 10% of a compressed table, without a pinned view and with servers that lie. A live delta may cost 24 bytes per update.

## Chunks

| Option | Assessment |
| --- | --- |
| Interactive descent by subtree hashes | Reasoned only. Several round trips against one root need a pinned view. |
| 8-byte fingerprint per leaf | Reasoned only. About 160,000 leaves make 1.3 MB, 9% of the table before any record. |
| 6 bytes per subtree of at most 64 records, 1,024 per query | 446,160 query bytes + 1,018,582 chunk bytes = **10.3%** of the 14.2 MB table |
| The same with 2,048 per query (kept) | 442,164 + 832,685 = **9.0%** |

Fewer chunks need fewer boundary proofs and repeat fewer next-hop lists. My first measurement of the 1,024 variant said 8.1%, but on a table with scattered versions, which
compresses to 22.0 MB. A freshly loaded table is the harder case. The margin is small, and a table that compresses better will miss 10%. The price of larger queries
is 12 kB upstream per chunk of 58 to 90 kB when everything differs.

Short fingerprints need a salt. Otherwise an operator finds a colliding route in about 2^37 hashes, and honest chunks fail for that reader forever. The caller supplies
the salt, so the simulator stays deterministic. A collision can only fail verification.

A chunk carries no inner structure. The reader rebuilds the subtrees between two boundary paths, so proofs and chunks share one verifier. The reader thereby
rehashes its matched records too: 0.2 to 0.7 s of CPU for 2 million entries, on a loaded machine.

## Deltas

One column per field, dictionaries for (epoch, version, operator) and for next-hop lists, then zstd level 1 with one block per column. Only this format was built.

| Updates per delta | Bytes per update, 1 to 3 next hops | 1 to 8 next hops |
| --- | --- | --- |
| 100 | 18.2 | 28.4 |
| 400 | 16.5 | 25.9 |
| 10,000 | 9.8 | 13.2 |

With 4,096 lists a small delta hardly repeats one, so long lists of random addresses miss 24 bytes. Meeting it needs a dictionary shared between deltas, which
would no longer be independently decodable.
