# Timeouts for round trips above 180 ms

**Problem.** The timeouts were constants. In the simulator, with 200 requests at 40 per second and no faults, long links made honest nodes escalate.

| Nodes | Round trips between regions | Median latency | Escalated, constant timeouts | Escalated, with the allowance |
| --- | --- | --- | --- | --- |
| 16 | 100 to 300 ms | 325 ms | 0 | 0 |
| 16 | 300 ms | 475 ms | 7 | 0 |
| 16 | 150 to 450 ms | 475 ms | 50 | 0 |
| 16 | 450 ms | 700 ms | 175 | 0 |
| 120 | 150 to 450 ms | 475 ms | 49 | 0 |

Latencies have a resolution of 25 ms. With the allowance no term changed under load, and at 16 nodes killing the proposer cost exactly one term.

**Choice.** A node sorts its measured round trips and ignores the f longest, so the result is at most an honest node's. Absent peers keep their last
measurement, and unmeasured ones count as zero. Twice the excess over 200 ms, at most 800 ms, is added to the silence, progress, escalation and overdue
timeouts. At 180 ms nothing changes.

**Rejected, by reasoning.** The round trip to the proposer is under the proposer's control. The q-th shortest among connected peers is under the faulty
nodes' control as soon as two honest nodes are down.

**Not changed.** A client still tries other nodes after 500 ms unless its ingress has just delivered a receipt. It has no measurement that faulty nodes
cannot inflate. With commits above 500 ms, an occasional client therefore sends each request to five more nodes.
