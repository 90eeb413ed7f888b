# A busy operator takes the lane

**Problem.** One operator at 40,000 single updates per second raised the others' window to 2.6 s, and to 4.1 s once the admission window had grown (entry 1400). The throttle paces a *node* that has sent a busy operator's requests.
So everyone else at that ingress waited behind them.

Simulated: 8 nodes of 1.2 cores, beside 4,000 requests/s of 1,000 other operators. Each figure is one seed.

| Variant | The others' window, ms | Failed updates of the busy operator, in all seeds |
| --- | --- | --- |
| A node's lane and forwards wait together | 4,056 | 12,479 |
| No throttle | 1,136 | 0 |
| The operator's credit ignores the headroom | 3,730; 3,772 | 21,952 |
| The limit falls to 0.7 instead of 0.5, and grows by 20% instead of 5% per second | 3,636; 2,214 | 0 |
| Lane and forwards wait separately, and the ingress puts that operator into its lane | 1,124; 1,232; 1,232 | 23,136 |
| **The last two together.** Chosen. | 1,158; 1,210; 1,204 | 0 |

**Why the throttle stays.** Without it, `collude` at Peak on 10 nodes failed 3,628 updates instead of none. Windows share the capacity among nodes, and a third of those is faulty. Only the operator tells the flood from the load.

**Why the ingress does not refuse the operator.** It sees neither the other ingress nodes' forwards nor the proposer's limit. Its lane needs no such knowledge: it waits, and the admission window then shrinks the operator's credit.

**When.** Only while some flow has had to wait within 2 s. Otherwise one key that carries the whole peak would stay in the lanes after any failover. The ingress recognizes the operator by its undecided updates.

**A mistake.** The throttle now looks a request up only once its operator's bucket is half empty, which saves 8% of an overloaded protocol thread. The first test for that never held, so replays were charged
from `5774e54d` until `97a8d66d`. The unit test had shown it, and we changed its numbers instead. A variant that recognized the operator by that bucket gave 2.7 s, which therefore says nothing.
Replays can now take half of the bucket: they halve an operator's burst, and leave its rate.

**Limits.** A client that is pinned to one node shows its operator to no other lane, so that ingress does not notice the throttle. Its other clients fail over. The busy operator's own requests waited up to 2.5 s.
