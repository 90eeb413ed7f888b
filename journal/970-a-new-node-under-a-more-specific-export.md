# A new node under a more specific export made a gateway withhold its only path

**Found by** the reviewer of entry 956 (a model). An exported /16 was the only path to the nodes, and an epoch moved a node into an exported /24 inside it. The gateway withheld both, and lost all nodes.

**Cause.** A new address shared another's known route only if that had exactly the matching prefix.

**Fix.** It shares the longest known route that covers the matching prefix. So the /16 stays, and the /24 is split around the node.

**Test.** `share_known_route_with_added_node_under_more_specific_export`.
