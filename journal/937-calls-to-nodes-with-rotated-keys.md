# A forced recovery called nodes whose keys an ordinary change had rotated

**Found by** the reviewer of 931 (a model). An ordinary tombstone collection rotated all node keys. After a later forced recovery of two nodes, every member called their addresses without end: 104 connections in 5 s.

**Cause.** 931 matched the nodes of two epochs by key alone, so a rotated node counted as missed.

**Fix.** It matches them by the coordinator's own rule, which includes a rotation. The coordinator gets a rotated node's boot nonce over a connection to its earlier key, so that node was reached.

**Cost that remains.** A forced recovery still calls a quorum that an ordinary collection removed. No field of a cluster file says whether its change was forced, and the nodes that knew may be lost.
A needless call costs connection attempts, and a missing one allows a second cluster. The runbook says how to end the calls.

**Test.** `call_no_node_whose_key_was_rotated_in_tombstone_collection`.
