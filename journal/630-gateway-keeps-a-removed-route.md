# A gateway kept a removed route of the router

**Found** by the tester of the relay fixes (a model). The router's /24 to the nodes was removed while a default route was exported as a backup. A wrong /16 was then announced whole, and cut the gateway off. A regression of the fix in 579.

**Cause.** A daemon's route with an exported prefix may be the export itself, so the last known route applied, without a time limit.

**Fix.** If that route is less specific, the known one is gone, and the shorter prefix length applies. Its own export stays announced, since it may be the only path. The cost: while a backup carries the path to a node, more specific routes are split around that node.

**Tests.** `protect_less_specific_route_after_removal_of_own_route`. `remember_own_route_while_it_is_absent_or_replaced_by_export` had required the stale /24, and now uses an own route that is less specific than the export.
