# Clock skew stopped elections (K100)

**Found by** the tester of the core's fixes (a model): with two clocks 350 ms ahead and two 350 ms behind, a proposer with a fast clock kept its term, and nothing committed.

**Cause.** The fix of entry 514 left stalled nodes out of the quorum that complaints need. But a node with a slow clock can vote for another proposer.

**Fix.** Only a hung disk counts there. A slow clock makes a node `stalled` only under a proposer that is ahead of it.

**Cost.** One more flag in heartbeats.

**Test.** `replace_proposers_whose_clocks_are_ahead_of_half_of_the_nodes`.
