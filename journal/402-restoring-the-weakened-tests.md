# 402: Restoring the weakened tests

**Problem.** Journal 400 lists tests that had become weaker. With their strictness restored, those of forwarding, aggregators and imports passed. Two tests of the client failed.

## Slow refusals

With refusals after 150 ms, 500 requests caused 1,847 extra transmissions, against a limit of 93. A slow refusal counted as a fault, and so was exempt from the limit of one retry per node.

| Rule | Slowest request under a region that refuses late (limit 1,500 ms) |
| --- | --- |
| Every refusal as overloaded limits retries | 1,917 ms: the one retry to a faulty node waited there, while another node committed |
| Also, a retry older than 500 ms stays queued | At least 1,678 ms: a retry at 492 ms then waited, we infer, for handshakes |
| **Also, the handshakes count toward those 500 ms** | Under the limit in 144 seeds |

The limit of 93 now holds for refusals after 0 to 310 ms. Keeping every retry queued would be simpler, but would copy a single refused request to all standbys at once.

## Repeated probes

In an outage one request was sent 26 times to 16 nodes. Now a node that has failed a request gets no copy of it until all others have been tried.

**Weak.** Of 240 seeds instead of the tests' 24, one (147) sends 5,789 copies in five stalls of 2 s, against a limit of 5,200. It did so before this change too.
Three have a p99 of 492 ms when a third of the requests are slow, the case that journal 351 reports.
