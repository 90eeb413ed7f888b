# A gateway's fallback path to the nodes

**Problem.** A link flap deletes the router's own route to the nodes, and its default route does not reach them. A certified route would, but the gateway exports only its fragments, so it stayed cut off.
It was the one path issue of 0.4.0 that neither worked nor was refused.

| Option | Assessment; only the last was built |
| --- | --- |
| Refuse the set-up at the start | The router's route exists then. Nothing shows that it will not return after a flap. |
| Exit once no node answers | A partition looks the same, and the router must keep its exports through one. |
| Export the whole route while no node answers | A later wrong version of that route takes the path, and its correction cannot arrive. |
| **The relay's rule ([1301](1301-control-prefixes.md)): try host routes with certified next hops** | It needs no knowledge of the router's routes. Both programs share the schedule. |

A host route keeps its next hop while the gateway is subscribed through it. Unlike a relay, the gateway cannot see the router's own route return, so it keeps the host route until that path or the session ends.

**Cost.** During a partition of over 30 s, a wrong route that covers the nodes takes their traffic for 10 s of every 30. It can delay the gateway's return by that long.

**Tests.** `reach_nodes_by_certified_path_after_link_flap_deletes_own_route` flaps the link of a host with BIRD and a gateway, and then certifies a discard route over the nodes.
`try_each_covering_route_to_unreachable_node_and_keep_only_subscribed_path` checks the schedule.
