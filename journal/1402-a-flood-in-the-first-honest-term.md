# A flood in the first honest term

**Problem.** With the windows of entry 1400, `collude` on 8 to 16 nodes replaces only the faulty proposer. On 48 simulated nodes of 1.6 cores at 10,000 requests/s, the first honest term also ends, after 1.2 to 1.7 s.
A third of the successors are faulty, so three to nine terms follow.

**Where the requests wait.** Not at the voters, which are idle after the first certificate. The proposer's mesh thread is 120 to 180 ms of processor time behind, and the proposer has 27,000 requests pending while the voters have 7,000.
It keeps taking about 20,000 requests/s. Our reading is that it sends each to three aggregators per region, since the faulty ones deliver no votes. The honest lanes then become overdue.

Three rules let the flood through:

- Nacks pass the proposer's window, and the throttle, whenever no decision has come for 2 Δ. Each term starts with an empty window.
- A quorum's reports override the throttle, and with false reports that is half of the honest nodes.
- The throttle's limit is at least the peak, so a flood gets whatever the honest load leaves of it.

| Variant | Seeds in which the first honest term lasted 2.5 s |
| --- | --- |
| The product | 0 of 2 |
| A: the proposer takes a throttled lane only while its chain is short | 0 of 2 |
| B: nacks at a tenth or so of the service rate, and a new term's window counts the batches that it takes over | With A: 0 of 2 |
| C: no override by a quorum's reports | Not run alone |
| D: the throttle's limit starts at 9,000 requests/s, and can fall to 2,000 | With B: 0 of 3 |
| E: the proposer drops all forwards while lanes lag beside a throttled operator | Not run alone |
| A, B, C and E | 1 of 3 |
| B to E; A to D; all five | 2 of 3 each |
| All five, never taking a throttled lane, and ignoring its owner's nacks | 3 of 3 |

**Decision.** None is in the product (`bdc3fd4e`). No single rule helped, D lets a slow proposer throttle an honest operator to 2,000 requests/s, and ignoring nacks can stop a quorum.
Meanwhile 120 real nodes at Peak (`a127e947`) failed no update, with two term changes and a window of 2,951 ms. At Peak the honest load fills the throttle's limit, so this scenario is the harder one.

A window for all of the proposer's uncertified lane batches gained nothing on 8 and 16 nodes either: 3,206, 2,524 and 3,358 ms against 2,546, 2,408 and 2,946 (`436529a5`).

## Open

- **The pending batches.** A faulty proposer leaves one batch at each honest node: 48,000 requests at 120 nodes, or a second of processor time. A voter cannot bound that, since a healthy chain has more uncertified requests.
  It could drop them only on a proof that no certificate has them, which changes the acceptor's rules.
- **A faulty owner can raise its base** instead of waiting for decisions, so a lane's share of the window does not bind it. The throttle does, unless the flood has many operators.
  In one stall of 2.5 s, 100 operators raised the pending requests to 96,000.
