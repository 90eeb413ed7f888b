# One reason for not voting

**Problem.** A node whose syncs took 2.5 s counted toward the margin, and writes that needed its vote timed out. Its timer of 3 s restarted at each completed sync.
Five outputs also derived their own state from three flags. The gauge `voting` and the node's own `state` ignored the stall, and the HTTP status showed a sealed node as `voting`. One of our tests waited for exactly that.

| Option for the disk | Assessment; only the last was built |
| --- | --- |
| Count the signers of recent certificates | A certificate holds the fastest quorum ([444](444-readiness-that-predicts-writes.md)) |
| Only lower the timer | The state flips after each sync, and placement may sample the good phase |
| **0.7 s, and a hold-down that doubles** | A vote can wait for two syncs, and round trips add 0.4 s to the promised 2 s |

The 3 s remain for a different question: whether any term can count on the node's vote. A slow voter still completes a quorum, so complaints must go on.

**One enum.** Heartbeats carry one `NonVotingReason` in place of two flags, and one map in place of four sets for the peers' peers. Every output maps it.
That exposed two more cases: a stopping node, and one whose protocol thread does not run while its HTTP thread repeats the last status.

**Placement.** A term's number fixes a region, and the beacon then draws the node, so placement cannot avoid one node. Skipping each region with a stalled node would let one liar per region block all moves.
Instead, nodes complain at once about a proposer that reports a slow disk or a catch-up, if the others are a quorum.

**The table's size.** The default `max_entry_count` rose from 4 to 40 million: 20 million routes and as many tombstones. It reserves no memory. The warning compares the tombstones with the room
that the routes leave, and starts at a quarter. A fixed 90% of the limit came late, and named a collection even when the routes alone filled the table.

**A wrong guess.** Two simulator tests then failed, and I suspected the new complaint. The cause was the default: it changes the cluster hash, and so every seed's proposers. With its own constant, the simulator passed unchanged.
Both tests depend on their seed. Before this change, each failed with one of the seeds 1 to 6. With the other hash, `verify_single_term_shares_at_few_nodes` failed with two,
and `let_returning_node_vote_in_long_term_without_certificate` with five.

**Limits.** A node that votes late for lack of bandwidth or processor time, but still sends heartbeats and stays within 2 s of the newest view, counts. A faulty node can lie.
