# Lanes: data without the proposer

**Problem.** All requests passed through the proposer, and an ingress could not tell an overloaded proposer from a faulty one. At full size, a table rewrite beside the peak load changed the
term nine times without any fault, and 630,000 updates failed. Entries 505, 556 and 557 had tuned the rules against that, and had not fixed it.

**Decision.** Each node owns a lane of signed batches, and the proposer owes only what a quorum has reported. Forwarding to the proposer stays as a shortcut for small requests.
Announcements, offers, slots, the inherited delay, grace, saturation, backoff and excess are deleted. `docs/protocol.md` sections 5 and 6 have the rules.

## The variants

Simulated, at 20,000 requests/s with seed 1, in ms. Entry 1021 compares the chosen variant with the old protocol. Lanes alone are commit `2b8abf1`.

| 16 nodes | Steady p99 | Window when the proposer is killed | Steady p99 afterward |
| --- | --- | --- | --- |
| Lanes alone | 386 | 928 | 392 |
| Lanes with forwarding, chosen | 260 | 762 | 284 |

## Real processes

The simulator's nodes are equally fast and share no cores. Real hosts showed what that hides.

| Single runs at Peak | Without lanes | Lanes, first version |
| --- | --- | --- |
| 16 nodes on 32 saturated vCPUs with 1 to 15% steal: healthy window, two seeds | 1,459; 2,644 ms | 1,227; 6,722 ms |
| The same: paused proposer | 1,186 ms, 1 term change | 2,187 ms, 4 changes |
| The same: Bulk | 80,000 failed, 1 change | 730,562 failed, 5 changes |
| Full size: healthy p99 | 938 ms, with a term change | 574 ms |
| Full size: paused proposer | 913 ms | 885 ms |
| Full size: Bulk | 630,000 failed, 9 changes | 1.58 million failed, 11 changes |

On the saturated host, 10,000 to 30,000 requests/s took lanes throughout. A lane costs more messages than a forward, so a cluster that is short of processor time and moves there stays there. At full size,
terms ended 0.7 s apart on `a request is overdue`: no new proposer joined its backlog within 5 Δ. The guess that a quorum's reports bound the proposer's work was wrong: they cover verification, and not the join.

So the forward timeout now follows the measured delay, the proposer's window keeps its minimum unless links are full or lanes lag, and a node gives its own lane 10 Δ while its timers are late. It does that too while the load is far above the peak.
With the first three of those changes (`472e8ac`), full size gave a p99 of 504 ms at Peak, and no term change under Bulk. The other operators' window was 1.2 s, but 7.5 s in the rewriting client's region, and 750,000 updates of the rewrite still failed.
The proposer's smallest window holds 0.5 s of the peak, and a hedge of a proposed request is not sent again: `half-cores` on 8 simulated nodes went from 1,562-1,998 ms to 1,310-1,342 over three seeds.
A forward window with a target of 10 Δ made that worse (1,428-2,648 ms, with term changes), and was dropped.

## Where the code departs from the model

| Subject | The model's plan | What was built, and why |
| --- | --- | --- |
| Restarts; nodes that caught up by deltas | A lane per decided boot record; decided cuts in reports | The owner signs a *base* in each header, and starts at its wall clock. Only the owner loses by a false base, so nothing has to be agreed. A node that saw no proposal looks the batch's requests up in its table. |
| Operators' limits | Owners enforce them | That would let each of n nodes admit one large request, against promise C12. The proposer still checks lanes' requests, and seals the rest of a batch again. A test of C12 that was expected to fail now passes. |
| The proposer's own lane | A lane like the others | The earlier batches through the aggregators, so the healthy path is unchanged |
| Reports | To all nodes every 50 ms | To the proposer every 30 ms and to the others every 120 ms at 120 nodes, with the low 16 bits of each position. By count, 64-bit positions every 50 ms would take 36 Mbit/s between two regions. |
| Forks | Close the lane for a time that doubles | For the epoch. Timers at different nodes drift apart, and a node that times a lane which the others ignore blames an honest proposer. |
| Unit of cost | Updates and bytes | Bytes alone. A byte of a small request and one of a large request cost about the same. |

## What failed on the way

All of these are single runs of the simulator.

| First version | Result | Change |
| --- | --- | --- |
| Lane batches at the priority of proposals; three windows undecided | 4 nodes on links of 0.5 Mbit/s, 1,500 requests/s offered: 742 receipts/s, 12 term changes | Lanes have the lowest priority, and a lane holds two windows: 863/s, 9 changes |
| A tick of 10 ms on full links; 5 Δ for the own lane under any load | The same run | 50 ms on full links, and 10 Δ while the lane is delayed: 1,167/s, 1 change |
| A fixed share of 60,000 requests, only once decisions lag | `collude`, 8 nodes on 0.8 cores at 4,000/s: 9,856 of 40,000 failed | Fair order at the proposer and one verification job while lagging: 1,595. Verification paced by decisions, with shares from the decided rate: 58. The throttle of busy operators followed. |
| 5 Δ and 10 Δ, whether or not a proposal names the batch | `withhold`, 10 nodes: 2,198 ms after a paused proposer, 3,240 ms for two proposers in a row | 2 Δ less for an unproposed batch, and a lane's first bytes go to all nodes: 1,590 and 2,574 ms |
| A node that is behind times nothing | The first `withhold` proposer lasted 1.7 s, because it kept two of seven honest nodes behind | An owner always times its own lane |
| A term change keeps a closed forward window | At 120 nodes, 5,900 requests/s still took lanes 2 s after a crash, at a p50 of 420 ms | The window reopens unless a link is full |
| Requests enter lanes before an epoch's links are up | `epoch` on 8 busy nodes: 2,152 ms, against 1,824 without lanes | They wait for the first term: 1,870 ms |
| A batch with a boot request is invalid in a lane | By reading: a faulty owner could copy the proposer's batch, and have voters ban the proposer | The verification accepts it, and only the lane stops |

**A wrong guess.** The redesign was to leave less code. It has more: 10,097 lines of progress code without tests, against 8,384. The model had no restarts, forks, message costs or faulty sources, and
repair alone is larger than the announcements were. The longer timeout under load and the throttle also bring back parts of the deleted grace, saturation and excess.

**Not built.** A backup proposer, a silence timeout of 1.5 Δ, complaints that stay in force across terms, and building a certified view from unverified batches.

**Changed tests.** Entry 1022 maps the tests of announcements. `replace_proposer_that_censors_one_request` stops the accomplices' filter at the first term vote: its earlier form also let a successor among them get the request.
The unit tests of slots, deadlines, the load meter and the operators' shares went with their code.
