# Selective proposers (S9 to S11): not fixed

**Found by** a reader of the protocol page (a model). These limits had no test.

**Only announced requests (S10).** A proposer ignores one ingress's forwards, and commits what it announces. Of 400 requests of 8 KB in 2 s, 176 had no receipt 2 s after the last, at 16 nodes in simulated time.
No other node can tell this from a faulty ingress that complains without cause, unless it gets the requests, and slots exist to bound those bytes. No fix was built. A client that fails over leaves that ingress.
`replace_proposer_that_commits_only_announced_requests` is an expected failure.

**Delays within the bounds (S9, S11).** `simulate-load` with 16 nodes, where the busy region is faulty too:

| Scenario | Worst window |
| --- | --- |
| `selective --rate 20000 --gateways` | 1,954 ms |
| `successor-selective --rate 4000 --gateways`, seeds 1 to 3 | 1,846 to 1,894 ms |
| `successor-selective --rate 2000` | 2,018 ms |

One run exceeds 2 s by 1%. That is too close for an expected failure, which any change to the protocol could turn into a pass.

**S9 after a cold start.** A request goes to 8 of 16 nodes, and one proposer ignores just those. It commits in 1.34 s. Right after a cold start, that proposer has the inherited delay too, and it takes **2.78 s**.
The delay lets an honest proposer drain a backlog (411), so it stays. `keep_latency_promise_under_selective_proposer_after_outage` is an expected failure.

**S11 did not exceed 2 s by itself.** These runs had the real dispatcher, 16 nodes and 300 requests/s, and were not kept as scenarios. They do not prove a bound: the calculated one is above 2 s.

| Proposer | The other faulty nodes, including the busy region | Worst window, ms | With gateways |
| --- | --- | --- | --- |
| `selective` | `silent` | 1,514 | 1,452 |
| `selective`, and ignores announcements until it loses its term | `silent` | 1,520 | 1,634 |
| The same, with round trips of 180 ms between all regions | `silent` | 1,266 | 1,406 |
| `private_announcements` | `silent` | 1,518 | |
| `private_proposals` | `alternating_ingress`; `slow` | 1,364; 1,318 | |
