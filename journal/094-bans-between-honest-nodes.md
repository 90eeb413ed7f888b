# Forwarded requests made honest nodes ban each other

**Problem.** A review of `curlew-protocol` asked of each quota charge who chooses the traffic. Three charges fell on an honest sender for traffic that it did not choose.
Each was predicted by arithmetic and then reproduced in the simulator (`tests/simulator/forwarding.rs`). The random schedules had not found them: emptying a burst allowance takes a sustained, specific load.

| Case | Ban of an honest node | Change |
| --- | --- | --- |
| 21 of 64 nodes escalate their own boot records. An escalation costs its sender 256 B, and the honest forwarder 2 KiB at the proposer. | At 15.5 s of simulated time, of which over 10 s are the cluster's start | Each sender's boot escalations may use 1/n of the forwarder's quota, with a burst of 8. At 120 nodes that is one per 7 s. |
| 21 of 64 nodes escalate operators' requests, which reach the proposer just before the forwarder's copies. Their combined escalation rate is about 6 times one peer's quota. | At 36.8 s | Each proposal credits every peer with one escalated copy of its bytes. Only copies that are recognized by id count, so they cost no table lookups. |
| No faulty node. A node is cut off, is elected, and skips its term. The requests arrive after the cut, and cost 128 times their size at a node that was never the proposer. | With one request of 5,000 updates, at 16 nodes | The node verifies the term certificate in the message. If it names this node, the requests cost their size. Otherwise the sender is faulty. |

The three changes were tested together.

**Rejected, by reasoning.** Limiting what a node forwards would let it complain about requests that the proposer never got. Charging a boot record to its author ends
in a ban of the author, after which its records are either free or overdue. A fixed allowance of the faulty nodes' escalation rate would give 39 peers 17 MB/s even in an idle cluster.

**What failed.** The first test of the second case passed without a fix, and its run took 70 s on a loaded machine. It ran against the earlier, larger quotas, with small updates and a 100 ms delay.

**Open, reasoned and not reproduced.**
- A faulty operator with faulty nodes can repeat the second case with superseded requests, which have no known id.
- A faulty proposer can show a proposal to one aggregator only. Its partial certificates then earn no credit at the other aggregators.
- Each queued request credits its sender with one message, even if the queue drops it as a duplicate.
- The origin of relayed redundant content is never charged for it, only for a sixteenth of the envelope.
- 39 nodes can hold 4,992 aggregation rounds open, and `get_deadline` visits all of them.

## Keep-alives displaced direct proposals

`keep_term_when_nodes_rejoin` failed with and without the changes above. In the trace an idle proposer sent three indirect proposals in 600 ms: a proposal was direct only
within two ticks of the next keep-alive, and each keep-alive restarted that timer. So two cut-off aggregators were neither bypassed nor replaced, and the term ended.
A separate timer for direct proposals did not fix the test alone. With the first batch after an idle period also direct, it passes.
By arithmetic, not reproduced: a batch that is not inline needs about three round trips to get around a dead aggregator, so losing exactly f nodes under load may still cost a term change.
