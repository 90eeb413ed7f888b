# A route that returned under an override

**Found by** the reviewer of [510](510-claims-that-outlive-their-routes.md) (a model), as its regression. Reversing a drain left a route that the gateway never withdrew.

**Cause.** The claim ended when the router withdrew the route under an override, and did not resume when the router announced it again.

**Fix.** It resumes. No cost.

**Tests.** `resume_claim_of_route_that_returns_under_override`.
