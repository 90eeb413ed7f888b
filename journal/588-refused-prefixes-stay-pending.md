# Refused prefixes stayed pending (K88)

**Found by** the client tester (a model). A gateway retried the tombstones of refused prefixes for ever, and imported none of 30 prefixes of which 20 fit.

**Cause.** That of [531](531-routes-that-a-gateway-forgets.md), and a full table refuses a whole request.

**Fix.** The new prefixes that fit, by the gateway's view, get their own request. Bisection would have cost a dozen requests for each batch, every 10 s.

**Tests.** `end_claims_of_overridden_and_refused_routes`.
