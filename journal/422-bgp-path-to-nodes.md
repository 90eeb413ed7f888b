# Keeping a gateway's path to the nodes

An exported discard route that covered the nodes cut the gateway off, so its withdrawal never arrived. A relay solves this with pins. The gateway shares the relay's
list of source addresses, but it does not write the forwarding table, and may not even be on the router's host.

| Option | Fault |
| --- | --- |
| Announce a host route with the present next hop, like a pin | On another host that next hop is unknown. On the same host the pin hides the route that it copied, and then overrides the IGP's failover. |
| Withhold every covering route | No default route is ever exported |
| Roll back when no node answers | The path is cut first. A real partition looks the same, and would remove the default route, against P4. |
| Always announce the subnets around the node | The subnets of a default route are more specific than the router's own 10.0.0.0/8, and take its traffic |
| Compare with the router's own route (chosen) | Needs that route's length |

With the length, the subnets are exact: they outrank only routes that the whole prefix outranks too. One `RTM_F_FIB_MATCH` lookup per node gives it, and no export
can falsify the answer, since none is more specific. On another host the length is unknown, so the route is withheld unless `--node-route` supplies it. Only the chosen option was built.

## Starting without a quorum

The gateway began with a fresh read, so that it could not announce an older table than before. Recording each view before announcing it, in the relay's store,
gives the same guarantee without any node. Unlike a relay, it first asks a node, because the stored view may be weeks old and the router's grace period leaves time.
On a full disk it overwrites only the served height, so withdrawals still pass, and the next start waits for a node.
