# A route covered the endpoint of a bridge's port or of an encapsulating route

**Found by** the author of entry 884 (a model), as its remainder. A discard route that covered such an endpoint cut the relay or gateway off.

**Cause.** Both read only the endpoint that the route's own link names.

**Fix.** One search, in the client's `follower/tunnel.rs`, serves both. It descends from a link to its lower link, and reads `encap ip` and `encap ip6` of routes, multipath routes and nexthop objects.
An encapsulating route can come from a routing session inside the tunnel. So its endpoints are stored, and stay protected while their link exists, until another encapsulating route takes over.
The tests run VXLAN and macvlans. The test kernel has no VLANs, which name their lower link in the same attribute as a macvlan.

**Cost.** The gateway lists all links once a second.
`pins` and `routes-ROUTER_ID` have one more field at their end, so earlier files open whole. Release `26ff5a0` has neither file.

**What remains.**

| Tunnel | Why |
| --- | --- |
| A bridge's port | Built, and undone: see entry 959. |
| In userspace | The kernel has no record of its endpoint. |
| WireGuard, IPsec | The test kernel has neither WireGuard nor ESP, so no query could be run. |
| A VXLAN's forwarding database | Not built. It names every endpoint of a fabric, whose certified routes would all be overridden. |

**Tests.** `keep_path_to_endpoint_of_tunnel_below_macvlan`, `keep_path_to_endpoints_of_encapsulating_routes`, `keep_endpoint_of_absent_encapsulating_route_while_its_link_exists`,
`protect_endpoints_below_macvlan_and_of_encapsulating_routes`, `load_own_route_from_file_without_encapsulated_routes`. `keep_path_to_tunnel_endpoint_that_link_does_not_name` stays an expected failure, now for a VXLAN's forwarding database.
