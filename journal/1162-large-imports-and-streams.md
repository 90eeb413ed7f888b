# Large imports and streams

**Problem.** An import of 2 million routes took 8 s and 0.8 GiB, and a shuffled stream made 116,000 to 240,000 updates/s.

| Change | Cause that it removes |
| --- | --- |
| The plan keeps 56 bytes per row and the table that it read, and builds a change only for a request | A change with the current entry and three instants takes about 170 bytes |
| Rows with the same `next_hop` text share one list | One allocation per route |
| A vector that is sorted whenever it has doubled, in place of a B-tree | Random insertions, and a second copy at the end. Duplicates still leave early, so a repeated row cannot fill the memory. |
| The CSV reader reuses its buffers | About ten allocations per line |
| A proof is searched by the keys' first bytes, and its pruned subtrees only for an absent key | 17% of a stream's processor time, in cache misses |
| foldhash for the rank maps | SipHash and a second lookup: about 14% of an import's |
| Up to 128 requests in flight, not 64 | 64 requests of 2,000 per 250 ms are 512,000 updates/s |

The first four together, on a busy machine, took an import from 13.4 to 9.5 s of processor time, and from 788 to 209 MiB. The others were not measured singly.

`scripts/benchmark large-writes --small-nodes 4`, three alternating runs on 32 cores that ran nothing else, each result compared with the expected table. `a1b4601` also has other work of the same time, such as the new failover and shared snapshots.
In the first run of `a1b4601` the cores waited 365 s for their host, in the second of 0.4.0 146 s, and in the others 25 to 31 s.

| Seconds | 0.4.0 | `a1b4601` | Target |
| --- | --- | --- | --- |
| Import of 2 million routes, empty table | 7.3; 13.7; 9.5 | 11.8; 6.0; 5.0 | 3 |
| Its memory, MiB | 786 | 282; 229; 231 | 256 |
| The same into a full table | 11.5; 14.5; 14.8 | 12.9; 8.1; 8.0 | |
| Its memory, MiB | 854 | 383; 346; 341 | |
| Import of 250,000 changed routes | 2.2; 2.8; 2.8 | 3.3; 2.2; 2.2 | 1 |
| Stream of 250,000 | 1.5; 1.8; 1.6 | 2.6; 1.4; 1.4 | |
| Stream of 2 million, shuffled | 8.4; 9.9; 8.0 | 17.8; 6.0; 6.1 | 6.7 |

**What stands in the way.** The phases still follow each other: one thread parses, then the table is downloaded, then requests flow at what four nodes decide. An import of 250,000 routes downloads all 2 million
entries only to count the changes, and takes 0.8 s longer than a stream of them. Not tried: downloading while parsing, and a larger first window than 8 requests.
