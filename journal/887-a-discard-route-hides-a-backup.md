# An exported discard route hid the router's backup (CN5)

**Found by** the connector tester (a model). The table discarded an aggregate of the nodes' addresses. When the router's /24 to the nodes failed, that export outranked its default route, and cut the gateway off.

**Cause.** A lookup that ends in a blackhole gives no route, so the gateway kept the vanished /24 as the router's own, and the aggregate as less specific.

**Fix.** While the router's own route is absent, a covering discard route is withheld. The next lookup shows what remains, and the route is then split as usual. Always splitting it would outrank the router's other routes (422).

**Cost.** For about a second the aggregate follows the default route.

**Tests.** `split_discard_route_that_hides_remaining_route_to_node`. `remember_own_route_while_it_is_absent_or_replaced_by_export` now also expects the mark on an absent route.
