# A route covered a tunnel's endpoint (CN2)

**Found by** the connector tester (a model). A relay reached the nodes through VXLAN. A discard route covered the remote endpoint, and its withdrawal never arrived.

**Cause.** Relays and gateways protected a source and its gateway, but not the destination of the outer packets.

**Fix.** Both also protect the remote address of each link on the way, and so on for nested tunnels. Only VXLAN was run: the test kernel has no other type. The attribute numbers of the others are from the kernel's headers.

The reviewer of these fixes (a model) ended the protection with one reset of the overlay's BGP session, since endpoints came only from the present route. A relay now keeps a covered endpoint's pin while its link exists, and a gateway also looks at the links of the remembered next hops
(`keep_pins_of_former_path_while_default_route_covers_sources`, `protect_tunnel_endpoint_while_route_to_node_is_absent`).

**What remains.** Entry 950 adds tunnels below a macvlan or a VLAN and a route's own encapsulation, and lists the rest.

**Tests.** `keep_path_to_endpoint_of_nested_tunnel`, `announce_no_route_that_outranks_path_to_tunnel_endpoint`. `keep_path_to_tunnel_endpoint_that_link_does_not_name` is an expected failure.
