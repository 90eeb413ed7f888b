# A long-run limit on catch-up work

**Problem.** 39 of 120 nodes that asked for chunks inside all rate limits kept 12 of 32 cores busy, and drew 7 GB over the wide area in 25 s. The limits were sized for a rejoin of seconds, and applied forever.

| Option | Objection; only the last was built |
| --- | --- |
| One bucket per node | Flooders drain it, and an honest reader starves. |
| One table per peer and server | 39 times 81 tables. |
| Refuse a repeated range | A flooder varies the range. |
| **Per peer, this server's share of two tables; then a shared spare bucket** | A reader must use many sources. |

The allowance refills in 120 s, and with every adoption, so a lagging reader keeps up at any update rate. The spare bucket keeps a single source usable when nobody floods.

**Measured** once with `sustained_flood-voters` at 16 nodes and 100,000 prefixes, load average 60: each honest node sent about 9 MB to other regions, and then 0.19 MB/s. The rate limit alone allows 4 MiB/s.

**What failed.**

- Requests that a full queue refused were charged too, which drained the spare bucket. An existing test caught it. I first enlarged the burst from 750,000 records to 1 million, which hardly helped.
- The serving threads first had a nice increment of 15. At load average 70, a small rejoin then did not finish in 25 s. The whole cluster was starved in that run, so the cause is not certain. The increment is now 9, as for snapshots.

**Still weak,** by reasoning. A faulty member can make an honest one relay queries for a height that it does not have, which spends that node's allowance elsewhere and leaves it the spare buckets. After 3 s without certificates
nothing is limited, because the only holder of the newest table may have to serve everyone.
