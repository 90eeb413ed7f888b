# An export with an unresolved next hop hid the default route

**Found by** the connector tester (a model). An uplink failed, with the router's own route to the nodes. BIRD installed a correct aggregate through that uplink as `unreachable`, which hid a working default route. No later update arrived.

**Cause.** While the own route was absent, the gateway withheld only discard routes.

**Fix.** An export counts as a discard route if a protected address that it covers matches an `unreachable` route, and its next hop does not resolve. That takes a route with a carrier that is neither a default route nor an export.
The mark lasts until the address or the next hop has a route, so the export does not flap. Once the default route shows, the export is split around the nodes as usual.

Either condition alone would withhold working routes. The `unreachable` route may be the router's own, and a daemon may resolve a next hop through a route that the kernel lacks.

**Cost.** The gateway is cut off until its next lookup, for up to 1 s.

**Test.** `split_unresolved_export_that_hides_remaining_route_to_node`.
