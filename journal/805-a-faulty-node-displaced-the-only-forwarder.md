# A faulty node displaced the only forwarder

**Found by** the history tester (a model), by reading. In the simulator, a voter whose only honest links led to the proposer's region got no proposals, and terms failed until it had a proposer there.

**Cause.** A node used forwarders of the two end regions only if no node of a third region claimed a link.

**Fix.** While at most f of those claim one, a random node of the end regions gets a copy too. It costs that copy.

**Test.** `commit_through_region_peer_although_faulty_node_claims_path`.
