# Claims that outlived their routes (K10)

**Found by** the BGP tester (a model). A gateway withdrew a manual route, or another gateway's, that equalled one which its router had withdrawn long before.

**Cause.** A claim stayed while another writer held the prefix, and for one pass after the gateway's own withdrawal. It covered every equal route, whoever had
signed it.

**Fix.** A route moves to the claim's earlier routes once the router has given it up and an override or a withdrawal's receipt has replaced it. A route with a
gateway's tag and another operator's signature is that gateway's. No cost.

**Tests.** `end_claims_of_overridden_and_refused_routes`, `end_claim_at_receipt_of_withdrawal`. Three cases of `change_foreign_route_only_for_lower_metric`
expected the gateway to own another operator's tagged route, and now expect it to leave that route.

Its regression is in [675](675-a-route-that-returns-under-an-override.md).
