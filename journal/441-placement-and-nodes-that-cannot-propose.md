# Placement and nodes that cannot propose

**Problem.** The central region's only node stayed fenced, and placement gave it the role three times in 100 s, each time stalling writes. A proposer without any certificate was never
counted as failed, because at a cluster's start every proposer is fenced.

**First attempt.** Consider only regions with a node whose heartbeats say that it votes, and count every move without a certificate as a failure. Four simulator tests failed, and in the star topology
of the new ones the role was not at the center 10 s after the start. The first move is due 2 s after the first term, just when all nodes cold-start, and heartbeats then still say "fenced" for up to a second.
With the different start, the attack `sustained_flood` also reached a p99 of 2,218 ms in its worst region, so that promise has little margin.

**Chosen.** Both rules apply only once the node has voted for the lifetime of a heartbeat, when every claim is newer than the cold start. Before that, placement works as it did.
The reproduction now has no move in 100 s. A node that claims to vote and never proposes gets one per exclusion, which doubles.

Requiring that all or most nodes of a region vote was rejected: one faulty node, or half of a small region, could keep the role from the best region for good.
