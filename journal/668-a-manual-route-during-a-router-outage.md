# A gateway withdrew a manual route from a router's outage

**Found by** the client tester (a model). Another operator added the same route during the grace period, or while the gateway was cut off. The gateway then withdrew it.

**Cause.** The gateway owned every untagged entry with its last route, whenever that was written.

**Fix.** It owns such an entry only if the router announces the route when the gateway sees it, and then writes it again with its tag.
Cost: an equal route stays if the router withdraws it before the gateway has seen the command. The gateway still adopts an announced route of its own operator key.

**Tests.** `keep_equal_manual_routes_from_grace_period`, `withdraw_late_request_that_replaces_equal_manual_route`. Four untagged cases of `change_foreign_route_only_for_lower_metric` asserted the bug, and now expect the route to stay.
