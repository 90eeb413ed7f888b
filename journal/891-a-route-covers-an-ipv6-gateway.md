# A route covered the host's IPv6 gateway (CN9)

**Found by** the connector tester (a model). After a link restart, Linux refused the host's default route, since a certified route covered its gateway. The relay stayed cut off.

**Cause.** Only IPv4 gateways had pins, and only while the host's route existed.

**Fix.** Global IPv6 gateways get pins too. A covered IPv6 neighbor keeps the pin that it had while its link exists or a source has no route, also across a reboot. The file `pins` already holds it, so its format is unchanged.

The first form kept it only while a source had no route. The reviewer of these fixes (a model) showed that any default route defeated that (`keep_pins_of_former_path_while_default_route_covers_sources`).
The second form still failed that script: while the link was down, the default route's path replaced the remembered one on the link. That one is now kept.
A regression: while its link was down, the gateway was pinned through another link, and that pin outranked the returning subnet. It now has no pin in that time.

**Cost.** A former gateway on a link keeps its pin for as long as a route covers that address. So did a former source, until entry 904.

**Test.** `let_host_add_route_through_covered_ipv6_gateway_again`.
