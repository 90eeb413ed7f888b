# 370: Limit what a delta decodes to

**Problem.** A faulty node's delta of 2,438 bytes took a relay to 1.2 GiB. A follower limited compressed bytes (128 MiB) and records (4 million). But a record
takes from 11 to 178 bytes, and 2 million equal records compress to almost nothing. The follower decoded them, joined them, and built the difference from its table, all
before it compared the root. A node's merged changes during a transfer had the same flaw: 4.4 million records, or 780 MB by arithmetic.

| Option (reasoned) | Assessment |
| --- | --- |
| Limit the compression ratio | An honest delta of consecutive prefixes with one next-hop list expands over 1,000 times, as the table's test shows |
| Lower the record limit | 32 MiB of the largest records is 188,000 records, a sixth of what ordinary ones allow |
| Make the server offer a transfer above a size | Does not help a new relay that follows a released node |
| **Limit decoded bytes; above the limit the reader asks for a transfer** | Chosen. Each chunk has a proof, so no size is unverified. It needs no change in the API. |

The decoder checks the declared size of the columns before it decompresses, and the records as it writes them. An oversized delta proves no fault, so the source is
not counted as invalid. Servers retain 32 MiB of changes, so an honest delta seldom exceeds the follower's 32 MiB. The difference is now built after the root matches.

A node's server knows the reader's limit, and sends fewer views per delta. Chunks needed nothing: 8,192 records are at most 1.5 MB, and are verified before they are queued.

**Limits.** A faulty source can still make a follower join 64 MiB before the root fails, and can cost it one transfer that finds few differences. Backups and the epoch
coordinator's deltas come from administrators, and keep their record limits.
