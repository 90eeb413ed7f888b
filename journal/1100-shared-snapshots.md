# Transfers share one encoded table

**Problem.** 200 empty relays at one node needed 117 s, and 15 of 40 concurrent exports failed. The server compressed the table again for each reader, so it admitted four, and the others backed off.
The limit for 334 tables of 22 MB is their encryption and copies, about 2 s of one core per GB.

| Option | Assessment; only the last was built |
| --- | --- |
| More slots | Each reader still costs a compression. 32 chunks in flight for each of 334 readers are 850 MB, against a budget of 96 MiB for unsent responses. |
| Cache the replies to `GetChunk` | Each chunk is from the newest view, which changes 100 times a second. With a pinned view, the key ranges must also align: a reader's leading range depends on its own table, and a partial chunk must be almost full. The memory problem remains. |
| **Stream all chunks of one view** (`af57129`) | One encoding, no ranges to agree on, and HTTP/2 flow control holds about 100 KiB per reader. The chunks and their verification are unchanged. |

A later reader's subscription starts at the snapshot's height, and gets the deltas since. That alone would let `route export` return a view of 10 s ago, so a follower ends a transfer no lower than the
certificate of its probe. A snapshot holds its table only while it is encoded, and exists only while a stream reads it.

After a heal the readers have old tables, and a comparison costs the server a pass over the table for each. The server reports its number of transfers, and from the fifth on a reader takes the snapshot.
**The cost:** such a reader downloads 22 MB where a small difference would have been a tenth of that. The turns between credentials of [517](517-transfers-over-time.md) and [707](707-a-yielded-transfer-was-aborted.md) are deleted: 512 transfers are shared like subscriptions.

`edge_benchmark transfers`: 2 million prefixes, 20,000 updates/s, 334 readers over loopback, of which two verify.

| Machine; reader threads | Half | 90% | All | Server CPU | Refused |
| --- | --- | --- | --- | --- | --- |
| 32 idle EPYC cores, steal at most 0.4%; 8; three runs | 1.75 to 2.01 s | 2.00 to 2.39 s | 2.01 to 2.42 s | 13.7 to 16.0 s | 0 |
| Load average 100; 2; one run | 21.0 s | 21.4 s | 21.8 s | 14.7 s | 0 |

The 7.5 GB take 6 s at 10 Gbit/s, so a real link is the limit. Below about 3 Gbit/s each reader gets fewer than 300,000 records in 3 s, moves to another source, and starts again with a doubled timeout.
Both verifying readers of the second row did so once. The effect on a voting node's commits has not been measured.

## Returning to a restarted node

Relays left a healthy source only for a better tier, so a restarted node stayed empty.

| Option | Assessment |
| --- | --- |
| Servers report their load | A faulty node reports none, and collects its region's relays. |
| Move at random at a quarter of the comparisons | It converges, but every relay moves every two minutes for ever. |
| **Each follower has its own fixed order of the sources** | No claim is trusted, and nothing moves in a healthy cluster. A source that fell behind comes last for a doubling time, or a faulty one would stall its relays at each return. |
