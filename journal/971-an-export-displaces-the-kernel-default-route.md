# An exported default route displaces the router's own

**Found by** the reviewer of the gateway fixes (a model), from a mismatch of a fuzzer. Open.

**How it shows.** The router has its own /24 to the nodes, and a kernel default route with metric 100. BIRD installs an exported default route with metric 32. When the /24 fails, the export takes over, and a dead next hop cuts the gateway off.

**Cause.** The gateway compares an export only with the route that a node's address matches. After the takeover it counts the export as the router's own, since it may be the only path.

**Not fixed.** No attempt was made. The gateway would have to find the displaced route in a dump of the kernel's routes, for as long as an export is the path. There was no time to build and review that.

**Test.** `keep_own_default_route_after_loss_of_route_to_node` is an expected failure.
