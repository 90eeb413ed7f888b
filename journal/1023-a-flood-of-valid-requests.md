# A flood of valid requests

**Problem.** `collude` has f nodes write one operator's fresh requests into their lanes, forwards and nacks, far beyond the nodes' capacity. With lanes, 32 nodes at 4,000 requests/s
committed nothing at all in three of four runs, with six or seven term changes. The old protocol limited each operator, and lanes had deleted that rule.

**Cause.** Fair queues and windows give the flood all spare capacity, so every node runs saturated. Forwards are then late, honest requests move to the lanes, and those are
overdue behind the joins. Forwards and nacks alone did it too: a window of 4,378 ms and five term changes at 16 nodes. The load must stay below saturation, not merely be shared fairly.

**Why operators, and not nodes.** Equal shares give 39 of 120 nodes a third of the capacity, and cap the ingress nodes of a busy region below their honest load.
One operator at 100,000 requests/s differs much more from 999 at 20.

**Steps,** with 10 nodes of 1.5 cores at 2,000 requests/s, and an honest proposer. The window includes the clients' failover from faulty nodes.

| Variant | Window ms | Admitted p99 ms | Term changes |
| --- | --- | --- | --- |
| A source waits for its busy operators' cost. The limit starts at twice the peak, and doubles each second. Forwards and nacks alone; lanes alone | 1,792; 1,956 | 532; 774 | 1; 1 |
| The rate is divided among recently busy sources, which leave a quarter of the proposer's window. Others do not time a throttled lane. Forwards and nacks; lanes; all | 1,216; 1,562; 1,822 | 425; 490; 809 | 0; 0; 1 |
| Requests instead of cost, from 1.5 times the peak, halved when late and 5% more each second. All. Chosen. | 1,226 | 294 | 0 |

With 16 nodes of two cores at 8,000 requests/s, the last variant had a window of 1,294 ms, an admitted p99 of 378 and no term change.

**What failed.**

- The first variant divided the rate among the sources that were blocked at that moment. None was, so each got the whole rate.
- The time from a proposal's arrival to its join, as a sign of saturation, was mostly under 22 ms on saturated nodes. The wait is in the inbox, before the arrival is recorded.
- Fast growth, which a rewrite of the table needed while updates counted, found saturation again within a second. Counting only requests leaves large requests alone, so growth can be slow.
- A throttled batch was still verified once q - f nodes had reported it, lest the proposer be blamed. With false reports that is two honest nodes, so the fastest set the pace.
- Replayed requests were charged to their operator, and any request of a busy operator stopped the timers of its lane. A faulty proposer could have used both to censor. Now only new requests count, and only a lane that was blocked goes untimed.

**Limits.** At Peak on 32 nodes, with the proposer and the busiest region among the attackers, the window was 6,578 ms and the last p99 698 ms. The old protocol had 1,860 and 824 under its
own `collude`, which could not flood lanes. Requests are refused for 8 s there, probably while the windows of the remaining ingress nodes grow.
A busy operator that floods an honest ingress slows that node's whole lane. Twenty or more colluding operators, each below 2,000 requests/s, are not busy. Neither are replays of many honest operators' requests. Both get only the fair queues.
One honest operator above 30,000 requests/s gains 5% per second.

Counting a busy operator's updates in the throttle as well (`f67ebbd`) lowered the window of a simulated rewrite on 16 nodes of 1.3 cores only from 2,818 to 2,128 ms. It is not in the product.
