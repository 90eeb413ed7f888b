# Readiness that predicts writes

**Voters behind a cut link.** A node counted them all while certificates arrived, and showed a margin of +2 when it was 0. Certificates prove only that a quorum votes. Counting only recent signers was rejected:
a certificate holds the fastest quorum, so distant healthy nodes would never count. Heartbeats now carry the states of the sender's peers, and the majority of a node's peers decides.

**Slow links.** With 700 ms more delay each way, views stayed under the limit of 3 s and the banner was green, while every write timed out.

| Signal | Objection |
| --- | --- |
| Outcomes of requests | The command line failed before its request reached a node. As a readiness check it would also keep a node out of service after the fault. It is only a warning. |
| A lower limit on the view's age | Every change of proposer would fail the check on all nodes at once. |
| Synthetic writes | A node has no operator key. |
| The latency of the last views, which form even when idle | Chosen, as the minimum of four, plus the way to the proposer |

Two details were wrong on a testnet of 7 nodes:

- The estimate subtracted the clock offset. That offset is computed from the smallest recent round trip, so right after the change it contained the 700 ms, and nodes estimated about 950 ms instead of 1,650.
- It used the round trip to the proposer. So six nodes estimated 2.35 s, while the proposer estimated 1.6 s and stayed ready. It now uses the median round trip.

**The proposer without a quorum.** The page shows none. JSON has null only if that node is unreachable, so that scripts still find it while nodes are passing their fence.
