# Six ways for an export to cut its gateway off

**Found** by the client tester (a model). In each, the router installed a wrong certified route, the session stayed up, and the withdrawal never arrived.

**Cause.** The gateway took what it did not know for safe, and knew only what the kernel showed in that second.

**Fix.** By case:

| Case | Change |
| --- | --- |
| On another host, an equal prefix displaced the router's DHCP route | An equal prefix is announced only if the router's route is known and cannot lose. |
| `--local-preference` made an equal prefix win | The same |
| The nodes answered to another address than the session's | The source address toward each node is protected. The session's always is. |
| A recursive IPv6 next hop was covered | Next hops of both families are protected. |
| A link flap hid the next hop, or released a default route | The last known route applies while there is none, or while the kernel shows a daemon's route with an exported prefix. The new file `routes-ROUTER_ID` (format `CURLEWGR`, version 1) keeps it for a boot. |

The cost: a gateway on another host no longer exports a default route without `--node-route`, nor the prefix of a `--node-route` itself. A node at a new address inside an exported prefix makes the gateway withhold that prefix until the router's own route shows.
Treating every absent route as displaceable, without the memory, would have withdrawn a backup at the moment it is needed.

**Tests.** `announce_whole_route_only_if_it_is_known_to_be_safe`, `remember_own_route_while_it_is_absent_or_replaced_by_export`. `announce_no_route_that_outranks_path_to_node` had required the first case, and now requires that route to be withheld.
