# The Python client stayed on a stale node

**Found by** the epoch tester (a model). A client in the region of a removed node read a withdrawn route on every call, although the other nodes were reachable.

**Cause.** Only an error or silence caused a failover. A valid old view is neither.

**Fix.** As in Rust, a view over 1.5 s old starts a search of all nodes, and later calls start at the node that had a recent one. A table read selects its source in the same way.
The read before a write does not search: it would add up to 1 s to writes after each outage.

**Cost.** While no node has a recent view, or the client's clock is fast, one read in 2 s asks every node, for up to 1 s.

**Test.** `test_read_leaves_node_whose_view_is_stale`.
