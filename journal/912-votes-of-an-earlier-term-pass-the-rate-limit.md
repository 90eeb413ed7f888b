# Votes of an earlier term pass the rate limit: not fixed

**Found by** the history tester (a model), on real processes. At 10 updates per second, 4,000 updates were decided in 8.6 s, where C12 allows 2,106. A request got two of four votes in a partition, which then shifted to cut off only the proposer.

**Cause.** The new proposer admits a second request against the same balance. It then learns the first from a nack, and must add it, since no certificate can form without it. Both are charged, so the long-run rate holds.

**No fix was built.** The proposer could hold back large requests until its term's first certificate. That delays them after every change of proposer, and needs a queue of its own:
nodes take a dropped request for censorship unless its operator is in debt.

**Test.** `limit_operator_whose_request_has_votes_of_earlier_term` is an expected failure. It decides both requests unless the new proposer has voted for the first.
