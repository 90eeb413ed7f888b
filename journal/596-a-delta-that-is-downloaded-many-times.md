# A delta that is downloaded many times (K96)

**Found by** the history tester (a model). Over links of 2 to 4 Mbit/s, a returning node received 3.3 to 5.6 times the table difference.

**Cause.** Only chunks get a timeout from the measured bandwidth. A delta of up to 3 MiB is hedged after 1.5 s, and nothing cancels the other copies.

**Options.** Only the last was built.

| Option | Objection |
| --- | --- |
| Deltas of about a chunk's size | One change can be larger, and each delta costs a round trip. |
| Give every delta the time of 3 MiB | A lost small delta would wait as long. |
| A hedge that asks only for a delta that should have arrived | It needs polling, also through a region's relay. |
| **The source sends the size ahead, and probes turn it into a timeout** | A liar can overstate it. |

A relaying member passes the size on. Only the first size counts for a query, so liars delay it once, and not at all on links above 70 Mbit/s.

**What failed.** Twice the predicted time passed in simulation, but real nodes still sent a second copy just before the first arrived. Half of a probe's padding shares a packet with its acknowledgment, so probes overrate a real link. Deltas now get four times, like chunks.

That still left extra copies in 8 of 36 runs: one packet takes only a few milliseconds, so jitter shortens the best probe. The padding is now 4 KiB instead of 2.

**Measured** on four real nodes with a delta of 0.96 MB, on 8 cores at a load average above 20. Before, links of 1, 2 and 3 Mbit/s carried 5, 3 and 2 copies.
Now, at 1 to 4 Mbit/s, 22 of 24 runs sent one copy, and two runs at 4 Mbit/s sent a second.

**Unchanged.** While no certificate forms, a reader still asks up to six more sources at once, since the quorum may need it.

**Cost.** A new reply in the peer protocol's version 4.

**Tests.** `download_delta_once_over_slow_links`, `ignore_overstated_delta_size_on_fast_links`.
