# Can the history checker fail?

**Problem.** The checker had a failing history for each promise in its unit tests. That does not show that a real run feeds it the inputs
that would expose a defect. An independent reading of `replay` found the P1 and P2 logic right, and three gaps.

| Gap | Fix |
| --- | --- |
| No client sent an unauthorized request, so without Byzantine nodes a cluster with no signature check passed P3. | One client submits a wrongly signed withdrawal every 2 s. |
| P4 checked refusals and failed reads, but not what a successful read returned. | A view is a violation if its side had no quorum since 500 ms before its timestamp, the earliest time of an honest vote. |
| Every read was kept: an estimated 1.5 GB per hour with 8 relays at 50 views/s. | Equal reads of a prefix keep only their lowest and highest height. A rank that differs in between still conflicts with one end. The saving was not measured. |

The report now also counts the P4 replies and the `unauthorized` refusals, so that a run which tested nothing shows it.

**Mutation run.** 4 real nodes, 100 updates/s for 12 s, one region cut for 7 s. Unchanged code: 0 violations, 6,562 entry reads, 34 P4 replies and
7 refusals. Then two mutations in one temporary build:

| Mutation | Result |
| --- | --- |
| The client ignores its stored height | 7 violations of P2 |
| No operator signature check | 1 violation of P3, in the final table |

All 7 came from the client that restarts and asks a random single node. The per-region clients never met an older view,
so they alone would have missed this defect. The new P4 condition has only a unit test: no mutation exercised it on real nodes.

**Open.** A request that meets any moment without a quorum ends at its next error as `unavailable`, even if the cut has healed by then, and so
leaves the latencies. That flatters flapping partitions. Memory still grows by one record per request.
