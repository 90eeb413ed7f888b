# A gateway missed the next hops of a nexthop object (CN8)

**Found by** the connector tester (a model). With `nexthop_compat_mode=0`, a gateway exported a discard route that covered the next hop of FRR's route to the nodes.

**Cause.** The kernel then names only the object, so the node seemed to be in a connected subnet.

**Fix.** The gateway reads the object, and each member of a group.

**Test.** `protect_next_hops_of_nexthop_group_without_compatibility_mode`.
