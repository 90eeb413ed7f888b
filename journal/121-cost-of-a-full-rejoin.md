# What a full rejoin costs the other regions

**Problem.** Their p99 rose from 366 to 1,260 ms, and the largest RSS to 432 MiB (journal 098). The limit is 15%.

| Suspect | Finding, from the code unless stated |
| --- | --- |
| Chunks built on the protocol thread | No. They were built by jobs, at nice 5. |
| Bulk data ahead of votes on a 100 Mbit/s link | It flows into the returning region, whose votes no quorum needs yet. The longest simulated queue was 24 ms (journal 024). |
| Returning nodes as aggregators or ingress | An aggregator serves only its own region, and a node in a transfer refuses requests. |
| A burst of CPU | Yes. At 8 MiB/s, 45 job threads ran at once on a machine with 10 spare vCPUs. |
| The returning region's relay | It verified 32 chunks at once. In the harness it shares a FIFO of one permit per core with all clients' receipt checks. |
| The adoption's change | The whole difference was decoded in memory, about 70 MB by calculation, and then compressed on the log thread. |
| Two tables | Yes. |

**Changes.** Wide-area chunks are read at 2 MiB/s, with at most 16 in flight. A relay verifies 3 chunks at once. The completing job compresses the change in parts of 65,536 records.

| One run each | Before | After |
| --- | --- | --- |
| 8 nodes, 1 million prefixes, load average 35: CPU time of the returning node's log thread in 25 s | 0.28 s | 0.12 s |
| The same: growth of the largest RSS | 71 MiB | 52 MiB |
| 120 nodes, 2 million prefixes, 32 vCPUs: p99 before and after the heal | 366, 1,260 ms | 287, 380 ms |
| The same: largest RSS; time; tables | 432 MiB; 9 s; 1.3 | 361 MiB; 10 s; 1.24 |

The trie was replaced between the two columns, which also lowered the base load, and the later p99 is that of the worst region over 20 s. So no row isolates one change.

**Still missed: 32% instead of 15%.** Nodes used 14 cores during the cut, 22 during the transfer, and 17 afterward, when the worst p99 was 307 ms. So 7 of the 32 points may only be 15 more voters on the same machine.
The rest coincides with 5 more cores for 10 s, and with 15 log records of a table's size each on the one shared disk. Separate hosts share neither, but that has not been measured.

**Not built.** Freeing the old table while the new one grows: a node must serve its last certified view until it has another.
