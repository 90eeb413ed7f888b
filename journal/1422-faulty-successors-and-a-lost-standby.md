# Faulty successors, and a standby that stays down

## Faulty successors

A proposer that named nothing kept its term for 3 Δ and two message delays. The tests with two faulty proposers were within 5% of 2 s.

Simulated at 500 requests/s. Windows are the median and the worst of seeds 1 to 4, in ms.

| Scenario | 3 Δ | **2 Δ, chosen** | 1.5 Δ |
| --- | --- | --- | --- |
| `two-proposers-withhold`, 10 nodes | 1,896; 2,070 | 1,713; 1,818 | 1,524; 1,730 |
| `two-proposers-split_batches` | 1,811; 2,038 | 1,734; 1,772 | 1,567; 1,652 |
| `two-proposers-collude` | 1,886; 2,108 | 1,736; 2,012 | 1,734; 1,922 |
| `three-proposers-withhold` | 2,328; 2,884 | 2,064; 2,506 | 2,176; 2,392 |
| `two-successors-withhold`, 16 nodes | 2,361; 4,092 | 2,267; 3,008 | 2,207; 3,426 |
| `two-successors-split_batches` | 2,691; 2,808 | 1,972; 2,546 | 1,959; 2,464 |

The worst runs of the last three rows drew one more faulty or paused proposer. An honest proposer can need a report interval, a tick and a one-way delay, about 2 Δ at 120 nodes, so 1.5 Δ was not taken.
Five stressed loads without attackers had as many term changes with 1.5 Δ as with 3 Δ. At Peak the rule matters only against a nearly idle proposer.

**Complaints that stay in force** were not built. They save one message delay, but need a minimum term age of 4 Δ, since one slow honest node and the faulty ones could otherwise end each new term. That is slower than the above.

**What remains** for two `withhold` successors: the first serves three quarters of the operators, so only the 8 Δ for other nodes' lanes end its term, after 0.95 s.

## The loss of a region

`kill-region` on 16 simulated nodes, five seeds: 604 to 636 ms. A silence timeout of 1.2 Δ with a poll at its deadline gave 570 to 616. But silence also moves forwards into the lanes, and a healthy cluster with `--steal-percent 38`
went from a mean window of 552 to 610 ms. Neither was kept.

A short pause of a proposer without a standby activates the lane of whichever node polls then. Waiting for other nodes' complaints costs a real failure more than it gains, and was built and removed:

| Complaints needed | 16 nodes, mean of five seeds | 40 nodes | Healthy with `--steal-percent 60` |
| --- | --- | --- | --- |
| **The node's own** | 624 ms | 655 ms | 628 ms |
| Two | 639 | 663 | Not run. Complaints last 1 s, so two separate pauses sufficed. |
| f + 1 | 668 | 678 | 608 |

## A standby that stays down

After 60 s without a voting standby, nodes ask for the next term of the same region, as placement does. That takes a majority, waits while lanes lag, and has placement's backoff, so a faulty standby gains only a new draw.
The draw can pick the dead node again, with a probability of 2/15 at 120 nodes. A region with one voter keeps its term.

## Rules that stayed

Six attacks by voters on 40 nodes, and a starved cluster of 32, with three seeds each.

| Without | Result |
| --- | --- |
| More aggregators while the quorum needs a region's missing votes | The attacks' windows were the same within 6%, but no attacker delivers just over half of the votes |
| The hold-down of fallback aggregators | The same windows, but no attacker competes for that role |
| The distinction of late from lost votes | The starved cluster had 5 term changes instead of 3, and its best window rose from 0.9 to 2.8 s |
| Certificates for waiting voters while aggregators are unproven | Up to 8% more under attack, and the starved cluster's best window rose to 2.4 s |
| The longer timeout for a delayed lane, and two other exceptions | `slow-links` had 10 term changes instead of 4 |

The first two are 15 lines against attacks that the simulator lacks, so these runs cannot justify deleting them.

## The misses of entry 1221 now

Simulated at Peak on 16 nodes of two cores, seed 1, with the new windows and client too, and while lanes waited for f + 1 complaints.

| Case | Before, ms | Now | What remains |
| --- | --- | --- | --- |
| Two `split_batches` successors | 4,644 | 2,490 | At a lower rate, three elections took 1.5 s, and the first certificate 0.35 s more |
| All nodes restart, and clients retry | 4,614 | 3,734, and 4,878 with a fault one second earlier | The first certificate comes after 1.2 s. Then 100,000 requests wait, and the cluster decides 42,000/s while 20,000/s arrive. |
| A partition heals, and clients retry | 2,012 | 2,192 | Not traced. Without a backlog it is 900 ms. |
| `voters-collude`, 10 nodes at 2,000 requests/s | 3,270 | 1,090 | |

## Size

Lines of `curlew-protocol` without tests and catch-up, and its constants: 9,361 and 87 in release 0.4.0, 11,709 and 97 before these entries, and 11,727 and 105 after them and the new windows.
The pacemaker went from 976 to 866 lines, and had 767. The mempool has 1,457 more than in 0.4.0, for lanes. So the progress code is still a quarter larger than the release's.

## Real processes

16 nodes at Peak on 32 vCPUs, with 300,000 prefixes and no link-time optimization. Seeds 1421 to 1423, alternately, with under 1.5% steal, no failed update and no violation. The later build has all other changes of that time too.

| Window ms | `2451e659` | After | Aim |
| --- | --- | --- | --- |
| `kill-proposer` | 361; 389; 410 | 321; 354; 340 | 330 |
| `kill-region` | 712; 671; 690 | 660; 669; 677 | 650 |

Without a fault a second's p99 is 288 ms, and 350 with the proposer outside the best region.
