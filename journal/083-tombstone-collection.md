# 083: Readers discard their table at a tombstone collection

**Problem.** Once a tombstone is gone, a join cannot remove its route from a reader that missed the withdrawal.

The design had readers filter their own table, check the root, and replace the chunks that differ. That needs a second, replacing kind of transfer in both catch-up paths.
Chosen instead, without measuring the first: a table of an epoch below `minimum_request_epoch` is discarded. It costs each relay one download per collection, and the same rule
makes a forced recovery work, where the new table can be *smaller*. Members with the starting table download nothing.

**Three ways back for a route**, all found by reasoning:

- The snapshot is fuzzy. One that finishes after the collection lacks a tombstone, while its log may hold an announcement that the tombstone superseded. The `Epoch` record therefore repeats the collected tombstones.
- A faulty source can send a validly certified chunk of the old epoch, which would poison a transfer that is kept across sources. Such chunks are refused.
- The relay's log, the kernel synchronizer and `route watch` used a one-sided diff, which cannot see a removed key.

**Measured**, one run each: 1.8 million tombstones and 200,000 routes, 4 nodes, dev build, loaded machine. Resident memory of one node before the collection and 15 s after it:

| Allocator | Before | After |
| --- | --- | --- |
| glibc | 181 MB | 201 MB |
| glibc, with `malloc_trim` after the first new view | 167 MB | 68 MB |
| mimalloc 3, no call | 172 MB | 188 MB |

I had assumed that dropping the table would be enough. Storing the starting table took 227 ms, against 10 ms without a collection, because the filter reads the whole table.
