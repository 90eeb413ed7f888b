# A restarted gateway took its export for the router's route (CN7)

**Found by** the connector tester (a model). While a link was down, an exported default route carried the path to the nodes. The gateway restarted, forgot the link's next hop, and announced a discard route that covered it.

**Cause.** It recognized an export by what this session had sent, but the router keeps the previous session's routes.

**Fix.** Until a session's first updates, a daemon's route also counts as an export if the table has that prefix, and it is no more specific than the remembered route.
Asking the table in every round would never learn an own route whose prefix the table also has. A route that left the table while the gateway was stopped is still not recognized, but no longer displaces the next hop (893).

**Test.** `protect_next_hop_of_absent_route_after_restart`.
