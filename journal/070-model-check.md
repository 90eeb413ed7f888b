# A model check that fits in CI

**Problem.** The checker behind entry 003 was not kept, and needed up to 98 million states. The project needs one that runs with the
tests, and that is known to be able to fail. The smallest bound that shows a vote after both fence passes is 3 heights.

**Abstractions, chosen by reasoning and not measured alone.**

- No network and no proposers. A node may vote for any table and adopt any certificate at any time; Byzantine nodes sign everything.
- One update. A violation is one entry that a later table lacks, and erasing the other updates disables no step.
- Signers are forgotten once a header is certified, and nodes that never restart are sorted (symmetry).
- A restarting node begins behind the fence. So one restart gives two starts, which the second-pass counterexample needs.

**What failed.** With only those, 3 heights did not finish. All times are from an 8-core machine at a load average near 30.

| 4 nodes, 1 Byzantine | Skip votes that no certificate needs | Also skip adoptions, seals, old disks and nonces |
| --- | --- | --- |
| No restart, 4 heights | 17,494 states | 1,473 |
| One restart, 2 heights | 594,620 | 48,537 |
| The same with a seal | over 30 s | 135,754 |
| One restart, 3 heights | over 30 s | 910,281 in 4.3 s |

The first row separates two gains, since it has no seal, disk or nonce: from 330,072 states unreduced, skipping votes gains 19 times, and skipping
adoptions that drop nothing from `accepted` gains 12 times more. The other three changes went in together: a seal that cannot be forgotten is
answered in the last state, the only old disk is the genesis copy, and a nonce is chosen by its rank among earlier ones instead of from a fixed range.

**The risk** is that a reduction hides a counterexample. Two guards: `--unreduced` passes at smaller bounds (2,785,479 states at 2 heights,
57 times the reduced count), and the reduced search finds a counterexample without each of 21 rules.

**Search order.** Breadth-first search was tried for short counterexamples, but stateright applies symmetry only depth first. Without the
`fresh-nonce` rule it took 2,043,334 states and 20 s, against 789,845 and 6 s. Without `discard-old-reply` it did not finish in 40 s, against 21 s.
Depth-first counterexamples are short enough (14 to 17 steps for the four hardest rules), because the reduction leaves few idle steps.

**Findings.** No hole in sections 4, 7 or 10 (steps 1 and 2) within the bounds. Why some rules are needed:

- *Second pass.* A node cold starts, votes at height 2 for a table with its uncertified boot record, and loses its disk. Its new record draws
  a lower nonce and is certified at height 1. After one pass it would vote at height 2 again.
- *Vote only above `decided`.* The fence does not restore `signed_height`, so this condition alone stops a second vote at a forgotten height.
- *Discard a seal reply from an earlier start.* A node answers the seal, returns with an old disk, passes the fence with the help of unsealed
  nodes, and votes again.

**Not reached.** 5 nodes with a seal, a restart and 3 heights gave no result within 200 s and 6 GB (one thread, load average over 40). Two restarting nodes
with two restarts and a seal did not finish in 40 s even at 1 height. Tombstone collection is still not model-checked.
