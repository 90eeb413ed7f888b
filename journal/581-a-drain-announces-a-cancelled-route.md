# A drain announced a cancelled route (K81)

**Found by** the client tester (a model). An `add` and its `withdraw` both exited with 4, and a later `drain --to` added the route.

**Cause.** The drain derived a route from every undecided update with the next hop.

**Fix.** It derives one only from a prefix's highest update. A lower one is cancelled by the route that it would replace, since the higher one may never arrive.
No cost.

**Tests.** `drain_no_cancelled_route_into_table_despite_damaged_record`.
