# A discard route captured the absent next hop to the nodes

**Found by** the last operations tester (a model). An uplink failed, and FRR resolved its next hop through an exported discard route. The gateway was cut off, although a default route worked.

**Cause.** Entry 893 stopped withholding discard routes for an absent next hop, because a former one may never return. That also hit the next hop that the node still needs.

**Fix.** A next hop counts as absent while the node's own route is. Cost: covering discard routes are withheld for that time.

**Test.** `withhold_discard_route_that_covers_absent_next_hop_of_node`.
