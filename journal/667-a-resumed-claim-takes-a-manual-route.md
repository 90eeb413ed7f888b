# A resumed claim took a manual route

**Found by** reading [675](675-a-route-that-returns-under-an-override.md) (a model), and shown in a unit test. An operator writes a route that the router had withdrawn, overrides it and restores it. If the router announced it during the override, the gateway owned it.

**Cause.** The claim did not record that the route had last been another writer's.

**Fix.** Such a route moves to the claim's Bloom filter, where only a tagged entry matches it. No cost.

**Tests.** `resume_no_claim_of_route_that_another_writer_has_written_since`.
