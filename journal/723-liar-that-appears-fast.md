# A liar that appears fast stalled a transfer (F26)

**Found** by reasoning in entry 123. Reproduced in simulation with 8 nodes, links of 10 kbit/s, and one node that answers probes at once: in 1,200 s the region requested 96 to 136 tables, and covered at most 8% of one.

**Cause.** With the probes defeated, only the answer timeout limits hedging, and two rules kept resetting it. Any small delta ended a run of overdue chunks. And each new probe of the liar counted as a recovery of the links.

**Fix.** Chunks have their own count of overdue answers. After a recovery, another counts only once a large answer has arrived quickly. The first change alone left 49 tables, and both 5 to 6.
A median of the probes was not built, since liars that appear slow could then stall fast links.

| Links, kbit/s | Seeds | Time, s | Tables sent |
| --- | --- | --- | --- |
| 105 | 3 | 75 to 92 | 2.1 to 2.6 |
| 32 | 3 | 323 to 362 | 2.9 to 3.1 |
| 10 | 1 | 3,230 | 11 |

These runs used probes of 2 KiB. Without a liar, the last case takes about 600 s. So a liar still costs time.

**Test.** `finish_slow_transfer_although_liar_appears_fast`.
