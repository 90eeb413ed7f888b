# No window for forwards

**Problem.** On saturated hosts at 120 nodes, Peak collapsed without a fault. After three seconds nearly all requests took the lanes, which doubled the protocol thread's time and tripled the mesh's, so the hosts never recovered.
Three rules drove load there, and kept it there:

- One late forward removed the forward window's minimum. The window then held what was acknowledged in 5 Δ, and decayed.
- Lanes that lagged removed the minimum of the proposer's window, which then held what was decided in 3 Δ. Slow certificates took that to zero.
- The proposer dropped a forward that had waited 0.75 Δ.

**Decision.** The first is deleted, the second applies only beside a busy operator (without it, `collude` replaced an honest proposer), and a forward waits 2 Δ at the proposer. The admission window already bounds the forwards. `docs/protocol.md` section 5 has the rules.

| Simulated, seed 1, `--steal-percent 38`: window in ms (term changes) | With the forward window | Without |
| --- | --- | --- |
| 48 nodes of 0.63 cores at 8,000 requests/s | 3,144 (3) | 924 (0) |
| `overload` on 16 nodes of two cores | 8,164 (0), at 27,700 receipts/s | 8,700 (0), at 27,800/s |

A wait of 5 Δ at the proposer gave `overload` only 21,600 receipts/s and 22,975 failed updates: it verified forwards that their ingress was about to put into its lane. 0.75 Δ gave 31,800/s, but two term changes.
The slow nodes had the same result with all three.

**A cost.** `voters-collude` on 10 nodes at 2,000 requests/s went from 1,294 to 3,270 ms for the clients of the faulty nodes, while five regions stayed under 500 ms. Those nodes used to refuse nearly everything,
and now commit some requests and lose the others. A faulty node could always do that, and the client leaves it too slowly.

## Rules that gave attackers time

The attack tests were within 50 ms of their limit, and any change tipped one. Each time, the cause was a rule that a faulty proposer could use. These are runs of 10 nodes at 500 requests/s.

| Rule | What an attacker gained | Now | Window, ms |
| --- | --- | --- | --- |
| A late forward raised the timeout, which also outlasted the term | Ignoring forwards made each wait 5.5 Δ | Only measured delays and the node's own late timers raise it, and a term resets it | `successor-withhold` 2,162 to 1,702 |
| A hedge that another node's lane had carried counted as an acknowledged forward | The same, and no node complained about ignored forwards | Only the proposer's own batches count | `successor-slow` 2,182 to 1,702 |
| Every term change doubled the time before that complaint | A `slow` proposer lasted 9 s | Only a term that ends with most forwards ignored doubles it | `successor-slow` 2,154 to 1,698 |
| A node forwarded into a term without a certificate, unless its lane was delayed | Those requests started no timer | It forwards only while certificates arrive | `successor-private_proposals` 1,866 to 1,466; `lagging-quorum` 2,140 to 1,824 |
| A lane's first batch, if proposed, hid the others from the timers until the term's first certificate | 9 Δ for a censor, instead of 3 Δ | Such batches are skipped | `successor-withhold` 2,072 to 1,568 |

Timing every batch of a lane, instead of the first, replaced honest proposers ten times under `false_bases`: only the first batch's header is sent around.

## What failed

Single runs of 16 nodes at Peak with `--steal-percent 38`, before the change above. Overloaded runs are chaotic, so only large differences mean anything.

| Variant | Result |
| --- | --- |
| Verification at nice 5 | `half-cores` rose from 7,000 to 11,700 receipts/s, because the proposer's inbox no longer fell 500 ms behind. The 48 slow nodes above went from 924 to 4,032 ms. Not taken. |
| Also the API at nice 10 | `overload` rose from 34,600 to 45,800 receipts/s and `half-cores` to 15,200, without a term change. On 8 nodes of 0.3 to 0.5 cores both fell by a sixth: certificates stay early, so the tick stays short and starves the API. Not taken, and not measured on real processes. |
| Minimums that halve on each late acknowledgment, and double every 0.7 s | Three term changes in `half-cores` instead of none. A backlog needs the immediate stop. |
| A verification window without the rule for lagging lanes, with shares of 1 s of the peak | `collude` 9,010 ms instead of 7,724 |
| Only 10 Δ for proposed batches | `two-proposers-collude` 2,490 ms instead of 1,978 |
| Twelve such simplifications at once | 136 of 138 tests passed, but `voters-collude` on 8 nodes collapsed with eight term changes. So the tests do not justify deleting a rule; the loads must run too. |

## Open

- **`collude` with the proposer** had 7.5 s at Peak on 16 nodes of two cores. The first honest term must verify every node's different pending batch, the attackers' nacks and the first second of their lanes, about 20,000 requests,
  while every honest vote is needed. The slowest node then paces the cluster, and the term ends without a certificate. At 120 nodes the pending batches alone are 48,000 requests.
- **100 colluding operators** are not busy, and give 3.8 s. A threshold that follows the number of active operators would make honest ones busy, whose nodes then get only an equal share.
- **One busy operator** at twice the peak raises the others' window to 1.8 s, since its ingress nodes' lanes and forwards wait.
- **A selective proposer whose accomplices ignore their clients** gives 3.5 s.
- **Reports are quadratic:** one active lane makes every node report to all nodes.
