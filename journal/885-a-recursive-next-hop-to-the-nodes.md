# An export covers a recursive next hop (CN3): open

**Found by** the connector tester (a model). BIRD's route to the nodes had the BGP next hop 172.20.0.5, inside its static /22. The gateway exported a /24 around that address. BIRD resolves no next hop through a recursive route, so the nodes became unreachable for good.

**Cause.** The kernel shows only the resolved gateway. A router with a direct next hop has the same kernel table, and there the /24 is harmless and must be announced. So nothing can be decided before the announcement.

**Attempt, built and dropped.** When the routes to all nodes vanished, the gateway withheld the prefixes that had changed in the last 2 s, until they changed again.

| Case, with BIRD on the gateway's host | Without the attempt | With it |
| --- | --- | --- |
| The tester's script | Cut off | The withdrawal arrived. |
| A harmless route is announced, and then the router's neighbor withdraws the nodes' prefix for 6 s | The route stayed. | The route was missing during the cut, and 10 s after it. |

The second case is an ordinary partition, in which the router must keep the last table (C13). At peak load it would drop 40,000 routes. Releasing them after a trial would shorten that, but each such partition would still withdraw them.
It would also miss a daemon that resolves through the export, and a restart, at which every route is new. That variant was not built.

A route for exactly the next hop's address, as an IGP has for a loopback, cannot be outranked. The manual asks for one.

**Test.** `announce_no_route_that_outranks_path_to_recursive_next_hop` is an expected failure.
