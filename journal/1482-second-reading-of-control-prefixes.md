# Second reading of the control prefixes' tests

A model-made comparison of the tests of [1301](1301-control-prefixes.md) with those of `a757eb7`.

## The nine known issues of 0.4.0

| Issue | Now | Test |
| --- | --- | --- |
| A tunnel endpoint that no link names | Refused without `--control-prefix`, and works with it | `keep_path_to_tunnel_endpoint_that_link_does_not_name`, `refuse_ipsec_policy_without_control_prefix` |
| A tunnel below a bridge | The same | `keep_path_to_endpoint_of_tunnel_below_bridge` |
| A recursive next hop | The same | `announce_no_route_that_outranks_path_to_recursive_next_hop`, `refuse_export_without_control_prefix_beside_remote_node` |
| An IPv6 default route after a link restart | Works | `let_host_add_route_through_covered_ipv6_gateway_after_link_restart` |
| A standby IPv6 route | Works on a relay. A gateway needs the next hop as a control prefix. | `let_host_replace_standby_route_through_covered_ipv6_gateway`, `announce_only_fragments_around_ipv6_control_prefix` |
| A displaced default route | Works, unless `--node-route` names a route that the router can lose | `keep_own_default_route_after_loss_of_route_to_node` |
| An export that flaps every second | The gateway no longer reads the kernel's routes. The test lacks the unused kernel table. | `keep_remaining_route_to_node_beside_discard_unresolved_and_host_routes` |
| Fragments outrank an equal route of the router for 1 s | Such a route is withheld. The test has no epoch change. | `announce_whole_route_only_if_router_has_more_specific_one` |
| A link flap, after which only an export leads to the nodes | **Neither works nor is refused.** An export is never that path: the gateway warns that it withholds it. It works since [1621](1621-a-gateways-fallback-path.md). | `keep_path_to_node_and_exports_through_link_flap` has a working default route |

## Lost cases

Restored, and all passed at once: discard routes in every case of the gateway's unit tests; discard, unresolved and host routes over a node at a gateway; IPv6 control prefixes and routes to a node's address at a relay;
an encapsulating default route; a former gateway and an absent tunnel across a reboot and a link flap; an upstream whose name resolves only after a restart.

Not restored: a health report no longer removes a path from the host's multipath route to the nodes, since the relay does not copy that route.

## Three bugs beside them

All came from [1302](1302-kernel-routes-from-deltas.md), which creates a list at its first route. None is in a release.

| Symptom | Cause | Failures before; after |
| --- | --- | --- |
| `avoid_gateway_until_it_answers_again` failed under load | Linux evicts failed neighbors once all namespaces together have 128. The test assumed that an entry outlasts a restart, and that `ip neighbor flush` finds what it has listed. The relay also forgot an evicted gateway that its first sweep had not reached. | 2 of 48; 0 of 144 |
| `undo_changes_of_other_programs` missed an IPv6 route | Linux notifies a route's deletion before its group's. The relay wrote it again with the dead group, and the rejected route gave up its list, so the new group did not bring it back for 60 s. | 12 of 400; 0 of 400 |
| A rejected route counted as installed | Groups were created while the second thread sent routes, on one socket, and each thread read the other's errors. Found by reading. | 4 of 4 in a new test |
