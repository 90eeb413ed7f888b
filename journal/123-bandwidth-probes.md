# Measuring a link before hedging on it

**Problem.** At 10 kbit/s, about 30 hedges left before the first chunk arrived, and the transfer never finished (journal 025). The test allows waste of about three chunks, while
liars that acknowledge and never answer need a hedge within seconds. No timeout schedule satisfies both: the reader needs evidence.

| Option | Objection; only the last was built |
| --- | --- |
| Cancel a request | Its answer is already in the link's queue. |
| Small first chunks | Members must send equal queries, and most of a region's 15 relays would get no sample. |
| Answers in parts, with a timeout per part | A liar sends parts just in time. |
| A timeout from one source's latency | That source can stall the region. |
| **Probes with 2 KiB of padding; the fastest source sets the timeout** | 2 KiB per probe, only while a chunk is late. |

The probe that failed in journal 025 was small, so it measured the queue. This one measures bandwidth, as the time from its acknowledgment to its padding. A liar that appears slow is ignored.
One that appears fast restores the old behavior on slow links, and that is not defended.

The side delta is now also fetched while no chunk has arrived. Otherwise it first asks for changes that are as old as a chunk's transfer time, which may exceed the retention. I did not run the two changes separately.

**Result.** The ignored test passes unchanged. With seeds 1 to 6 the transfer took 529 to 746 simulated seconds and 1.32 to 1.41 tables. Seed 4 sent two plan queries, which the test's assertion for seed 1 would reject.

On fast links with 39 liars and 250,000 prefixes (one run each, loaded machine, together with journals 120, 121 and 125):

| Liars | Before | After |
| --- | --- | --- |
| `truncated` | 2.9 s, 1.44 tables | 3.0 s, 2.21 |
| `silent` | 9.6 s, 1.76 | 11.0 s, 1.87 |
| `pending` | 18.3 s, 1.45 | 17.0 s, 1.77 |

Single runs vary widely (journal 042), and I have not examined whether the higher table counts are noise.

This is the protocol in simulation. The real mesh discards a message that is unacknowledged after 5 s, so it needs about 100 kbit/s for a chunk.
