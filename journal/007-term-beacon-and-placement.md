# An unpredictable proposer in a chosen region

**Problem.** Three requirements pull against each other. An attacker must not know the next proposers (004). Consecutive proposers must be in
different regions, so that one cut costs one failover. And the best region is worth about 25 ms of p99 (002), so the cluster wants to choose it.

| Option | Why not (by reasoning) |
| --- | --- |
| Seed the draw with the hash of an aggregate of q term votes | Each set of q signers gives another aggregate, so nodes in one term would disagree on its proposer: the failure of the ticket election in 004. |
| Draw among all nodes from a threshold signature | Unique and unpredictable, but one failover in eight stays in the failed region, and the region cannot be chosen. |
| Let the proposer hand over to a node that it names | A faulty proposer names a faulty successor, forever. |
| Put measured round trips in the table and derive the order from a view | Nodes hold different views, so the order would need agreement of its own. |
| **Region = term mod 8; node = draw from the threshold signature on the term; a quorum may skip terms** | Chosen |

Placement then needs no new message: heartbeats carry a preferred term, and q preferences count as q complaints. With f nodes silent that is nearly
every honest node, so all must compute the same answer. They do so from the same inputs: every node's round trips to each region, in its heartbeats.

**What liars can do.** The region order is public, so an attacker who holds two whole regions can make two consecutive proposers faulty, and no more with
certainty. Round trips are measured with random nonces and each distance is the larger of its two ends' medians, so a faulty region can look further
away, never closer. If the truly best region is faulty, it gets the role, loses it by complaints, and is excluded for a doubling interval.

**Cost.** A move is a term change, so the requests in flight wait for one more round. The time before a move doubles with each one.
