# A link restart outruns the pin of an IPv6 gateway (open)

**Found by** the connector tester (a model). A discard route covered the gateway. After a restart of the uplink, Linux refused the host's `route add default via fd00::1`, and the relay stayed cut off.

**Cause.** Linux deletes the pin with its link, and keeps the certified route. The relay restores the pin some milliseconds after the link's address returns. The host can add its route in between.

**Attempts.** None is in the product.

| While the link is down | Result |
| --- | --- |
| A pin of the type `throw` or `unreachable`, or through `lo` | Measured: Linux still refuses the route. |
| A pin through another link | Measured: Linux puts the host's default route on that link. |
| Leave out the covering routes | Not built. Discarded traffic would flow, and a route that replaces the failed subnet would be missing when it is needed. |
| Split the covering routes around the gateway | Not built. The fragments would outrank the host's own, more specific routes, and each would have to follow its route's failover. |

A route with `dev` and `onlink` is accepted at any time.

**Test.** `let_host_add_route_through_covered_ipv6_gateway_before_pin_returns` is an expected failure.
