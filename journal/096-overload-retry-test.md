# The overload retry test depended on machine speed

**Problem.** `limit_retries_under_overload` sent 500 requests at once to nodes that all answer `overloaded`, and allowed 699 submissions. At load 40 it once counted 2,404.
That fits about 380 requests whose refusal took over 500 ms, each sent to 5 more nodes. The failure was not reproduced.

**Decision.** The test was wrong. Until a refusal arrives, a client cannot tell a slow ingress from a silent one, and `docs/protocol.md` section 9 requires the failover.
The new test sends groups of 50 until 500 requests have ended within 500 ms, so that no timer can have fired for them. Those must fail with `overloaded`, must never be
escalated (a new check), and may cause 20 retries plus 22 per second, the client's own rates, in place of a fixed 199.
With the client's retry limit disabled, the new test fails with 2,000 retries against a bound of 34.

**Rejected.** Tokio's paused clock advances while real sockets are idle. A client could also suppress the failover when the same ingress has just refused *other* requests.
That may help under overload, but needs a measurement; escalation is already bounded to 128 requests per client.

**Second reader's verdict.** The diagnosis is confirmed: the old test counted failovers that the protocol requires. The replacement was less strict, though,
because it ignored every submission of a late request. A client modified to resend one request in 50 another 60 times, 10 ms apart, passed it, although
those 600 copies exceed the old limit of 199. The test now exempts only the *escalated* copies of late requests. The modified client fails with 858 retries
against a bound of 217, and the real one passes. With that correction the replacement is accepted. It has 50 requests in flight where the old test had 500.

Another reader checked the tightening: it only adds submissions to the count, under the same bound.
