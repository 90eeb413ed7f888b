# 010: Trie layout

## Problem

Every node joins every update, so the trie is the largest CPU cost: the prototype took 4.6 to 6.1 µs per update. Its shape also fixes the receipt
size, and it must fit a 256 MiB node at 2 million entries. Goals: 2 µs per update and 50 bytes per entry.

## Fan-out and leaf size

Both are constants, so each variant is the same code (before the branch pool of entry 011, with mimalloc). Join times are for batches of 100, by the
method of entry 011, on a heavily loaded machine. Compare rows; do not trust the absolute values.

| Fan-out, leaf limit | µs per update, uniform / skewed | Proof of 1 / 100 prefixes | Resident bytes per entry |
| --- | --- | --- | --- |
| 2, 32 | 6.33 / 5.74 | 1,582 / 126,272 | 70 |
| **4, 32** | 4.64 / 4.10 | 1,621 / 119,386 | 64 to 66 |
| 16, 32 | 5.47 / 4.80 | not measured | 69 to 73 |
| 4, 16 | 4.55 / 4.02 | 1,382 / 94,961 | 71 |
| 4, 64 | 4.75 / 4.21 | 2,230 / 178,997 | 63 to 64 |

Fan-out 4 needs the fewest SHA-256 compressions per key bit: 1.5, against 2 for binary (64 bytes and the padding take two blocks) and 2.25 for 16.

Wrong guesses: I expected binary proofs to be a third smaller. They are not: about half of a proof is leaves, and each branch has a header. I also
expected the leaf size to matter for speed, and it is within the noise. Leaves of 16 give 20% smaller receipts for about 6 more bytes per entry. I kept 32
because memory has a stated limit and is already over its goal. Changing it changes every root.

## Leaves are the hashed bytes

A leaf is one allocation that holds the canonical records. Integers use an order-preserving encoding, so rank comparison is `memcmp`, a join copies
runs of bytes, and a proof copies the leaf.

Interned next-hop lists were only reasoned about, not built. A reference count per entry costs two atomic operations (7 ns each when cached) for every record of
a copied leaf, and hashing would have to expand each list again. Inline lists also leave nothing for an operator to exhaust. The price, with glibc:

| Next hops per list | Resident bytes per entry |
| --- | --- |
| 1 to 3 | 52 (58 with 20 versions of 400 updates) |
| 1 to 8 | 72 |

By arithmetic, 2 million routes that all have 8 IPv6 next hops need over 300 MB. If such tables matter, store only long lists in a bounded dictionary; the hashed
format need not change.

Old versions are expensive: 20 versions of 10,000 scattered updates raised 58 bytes per entry to 152. Callers must bound the updates between the tables that they
keep, not only the number of tables.

My first memory figures (41 bytes, and 31 with mimalloc) were wrong: the table reused memory that the benchmark's setup had freed.
