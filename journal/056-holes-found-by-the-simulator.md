# Holes found by the simulator

None breaks safety. Seed numbers belong to the commits before the fixes.

| Hole | Found by | Cause | Fix |
| --- | --- | --- | --- |
| Cutting off a node other than the proposer changed the term. | Reading the placement code, then a scenario that isolates each node in turn. It failed on the first node. | Regions were ranked by the nodes connected at that moment. Faulty nodes could use that to remove a working proposer. | Absent nodes keep their last measured distances. The price: the proposer does not move to suit a long outage. |
| A node banned an honest region peer. | `blame` check, seed 102; 1 of 1,000 seeds | The peer relayed a liar's catch-up answer. A reconnection had reset the set of members asked to relay while the call was open, so the peer counted as the author. | A separate set that is never reset |
| An ingress could not commit while the cluster did. | Seeds 275, 2085, 2253 and 4607 | The proposer got itself banned by one node. That node could not forward, complained alone, and did not escalate, because it took a silent proposer to mean a stalled cluster. Its boot records were stuck too. Bans last 10 to 600 s. | Escalate whenever certificates keep arriving from a proposer that the node does not hear. In the new scenario, three commits each take under 2 s. |
| A faulty source delayed a small catch-up by 9 s. | Seed 2287 | It answered `Pending` and nothing else. The hedged request chose a source at random, took the same one again, and the timeout doubled. | Prefer sources without an open call |

**Wrong guess.** A generous progress timeout (30 s) seemed harmless. It hid the last two holes, since a ban or a timeout expired first and the seed passed. The
histogram of recovery times showed them: of 4,000 seeds, 3,995 recovered within 5 s and 2 needed over 10 s. `--progress-timeout-s 6` then named five seeds, which
all pass with that timeout after the fixes. Of 2,000 new seeds, 1,999 recovered within 5 s and one within 10 s; that one has not been examined.

**Open.** A node that is restarted with a lost disk could, under a faulty proposer, sign a second header at a height that it had signed before. That would be valid
evidence against an honest node. This is reasoned; no seed has shown it.
