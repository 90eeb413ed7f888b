# Resuming a transfer after a crash

**Problem.** Verified chunks were only in memory. The options were reasoned about.

| Option | Objection |
| --- | --- |
| Log chunks in the write-ahead log | They would delay vote syncs, and recovery checks its table against a certificate, which a partial table lacks. |
| Store each chunk's proof, and verify it again | A proof is relative to the table that built the query, which may have advanced. |
| **Append each chunk's records and certificate to a separate, unsynced file** | It relies on checksums for the records. |

It is sound because any subset of verified chunks is dominated by every view at or above the highest one's. A resumed transfer asks for such a view, so it is exactly the
second pass after a long cut. The records never reach the decided table except through the root check. The job threads write the file, so the protocol has no new action.

In the simulated test, a node crashes at over 70% and finishes within 1.5 tables in total. A test on real processes kills a node, tears the last frame, and checks the result.
The restarted node's table differs from its region's, so it shares no further chunks with members that are still fetching. Edge relays do not save chunks.
