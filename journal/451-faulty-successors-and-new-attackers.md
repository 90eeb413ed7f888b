# 451: Faulty successors, and attackers for hedges and deadlines

**Problem.** A `slow` successor of a paused proposer broke P5 on an idle machine, and no test saw it: the per-attack test drew seeds until the successor was honest. On several machines,
selectors of the proposer were refused, and a cluster's keys fix its proposers, so repeated runs drew the same honest successor.

| Option | Result |
| --- | --- |
| Wait for the election, then turn the winner faulty (`next_proposer`) | Kept for local replays. The node polls its attack file every 50 ms, so it may propose honestly first. |
| A node turns faulty when it is elected | Reasoned only. The other faulty nodes and the checker do not know the set in advance, and it can exceed f. |
| Run seeds or clusters until one fits | That is the choosing of seeds that hid the fault |
| **Compute the next term's certificate from a quorum's keys** | One function serves the simulator, the matrix and several machines. On real processes it named the elected node in both runs that checked it. |

So each attack has three scenarios: by the proposer, by the successor of a paused one, and by both. The requirement follows from the proposers that the run elected, in one function for
the simulator and the matrix. A run with a third faulty proposer is judged too.

**Attackers.** There is one for each opening that a review on paper found. `selective` holds announcements for a fixed time. It cannot probe for the limit as `slow` does, since
half of the nodes always complain, and one more complaint ends its term. `exceed_rate` submits to honest nodes as a client, because only an admitted request can cause an ingress's own complaint.

**What they found** in the first versions of the new rules, as p99 of the worst window:

| Case | p99 ms | Cause | After the fix |
| --- | --- | --- | --- |
| `successor-slow` at Peak | 2,098, and 2,036 with 8 cores | The faulty successor got the time meant for draining a backlog | 1,814, with cheaper simulated hedges too |
| `successor-private_proposals`, 10 nodes, 500 requests/s | 2,028, in a term that it kept | A new term and a request in the chain each granted the grace period | 1,824 |

The second one still reaches 1,980 ms at Peak on 16 nodes of 4 cores, so it has almost no margin.

**A wrong guess.** The new test first ran the plain attacks on seed 1, whose successor happened to be faulty. It then covered two faulty proposers twice, and one never. The plain scenario now
keeps the successor honest.
