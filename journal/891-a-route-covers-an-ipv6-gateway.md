# A route covered the host's IPv6 gateway (CN9)

**Found by** the connector tester (a model). After a link restart, Linux refused the host's default route, since a certified route covered its gateway. The relay stayed cut off.

**Cause.** Only IPv4 gateways had pins, and only while the host's route existed.

**Fix.** Global IPv6 gateways get pins too. While any source has no route, a covered IPv6 neighbor keeps the pin that it had, also across a reboot. The file `pins` already holds it, so its format is unchanged.

**Cost.** A relay that never has a route to some source keeps a former gateway's pin for as long as a route covers that address.

**Test.** `let_host_add_route_through_covered_ipv6_gateway_again`.
