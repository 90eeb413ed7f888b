# A gateway forgot a next hop during a carrier loss (CN11)

**Found by** the connector tester (a model). While a link was down, FRR resolved its static route to the nodes through an exported aggregate. The gateway then announced a discard route that covered the configured next hop, and was cut off for good.

**Cause.** The kernel shows only the resolved next hop, and each new one replaced the remembered one.

**Fix.** The last 16 next hops of each route stay protected. Forgetting one as soon as its link works again would race with the daemon's return to it.

**A regression.** The reviewer of these fixes (a model) found that a former next hop without any route withheld every covering discard route, by the rule of 887. That rule now applies only to nodes (`keep_discard_route_that_covers_former_next_hop_without_route`).

**Cost.** After a renumbering, exports are still split around a former next hop, until 16 others have followed or `routes-ROUTER_ID` is deleted.

**Test.** `protect_former_next_hop_of_route_to_node`.
