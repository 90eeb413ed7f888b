# A recovery restored a route that the gateway had forgotten

**Found by** reading [531](531-routes-that-a-gateway-forgets.md) (a model). The route stayed after a forced recovery from a node that had missed its withdrawal and a collection. A backup of that age was refused.

**Cause.** The gateway dropped a claim when its prefix had no entry.

**Fix.** It keeps the claim, unless the table never took the prefix. The real case now passes. Cost: a collection no longer frees the gateway's memory and log, which [460](460-version-tags-for-imported-routes.md) had wanted.
Any limit would bring the bug back, and deleting `imported` frees them.

**Tests.** `withdraw_restored_route_after_collection_of_its_tombstone`, which restores the route with a revert's tag.
