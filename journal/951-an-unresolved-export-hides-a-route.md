# An export with an unresolved next hop hid the default route

**Found by** the connector tester (a model). An uplink failed, with the router's own route to the nodes. BIRD installed a correct aggregate through that uplink as `unreachable`, which hid a working default route. No later update arrived.

**Cause.** While the own route was absent, the gateway withheld only discard routes.

**Fix.** An export counts as a discard route while it is `unreachable` in the kernel and hides a forwarding route to a protected address. Once the default route shows, the export is split around the nodes as usual.
The first fix guessed whether the next hop resolves, and caused the regressions of entry 958.

**Cost.** The gateway is cut off until its next lookup, for up to 1 s.

**Test.** `split_unresolved_export_that_hides_remaining_route_to_node`.
