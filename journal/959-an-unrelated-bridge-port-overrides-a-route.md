# An unrelated port of a bridge overrode a certified route

**Found by** the reviewer of entry 950 (a model). The nodes were behind a bridge's Ethernet port, and only a certified route reached the endpoint of its VXLAN port. A gateway withheld that whole route, and a relay kept the endpoint on a former next hop.

**Cause.** A regression of entry 950, which protected the endpoint of every port. The links do not tell which port leads to a node.

**Fix.** That part is undone. So the older bug is open again: a route that covers the endpoint of the port that does lead to the nodes cuts a relay or gateway off.

| Alternative, not built | Why |
| --- | --- |
| Protect only endpoints to which the host has its own route | With a default route, that includes the unrelated ones. |
| Protect only a bridge's single port | While the other ports are absent, an unrelated tunnel gets a pin, and keeps it. |
| Ask the bridge's forwarding database | Its entries expire, so the port would have to be stored. There was no time to build and review that. |

**Tests.** `apply_certified_route_to_endpoint_of_unrelated_bridge_port`. `keep_path_to_endpoint_of_tunnel_below_bridge` is an expected failure.
