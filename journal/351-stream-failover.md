# 351: Failover of a stream

**Problem.** The client of entry 030 made five more calls for each late request, and each call asked the node to tell every other node. Four limits tried to guess when that was load and not a fault.

## Where the unanswered requests go

By arithmetic, with a timeout of 500 ms, a remote commit of 400 ms, and 24 of the 105 remote nodes faulty:

| Option | Paused region | Faulty region | Copies in a stall of the whole cluster |
| --- | --- | --- | --- |
| All to four regions | 0.9 s | 0.9 s | 4 or 5 of each, which fill every admission window |
| The oldest to four regions, then all to the winner | 1.3 s | 1.3 s | Almost none |
| **All to one standby and the oldest to the others; after a second delay, to all** | 0.9 s | 1.4 s | 1 or 2 of each |

## Whom to blame

A faulty node can answer every probe, so returning to it must get rarer. But counting timeouts would drive every client from its region after three proposer changes.
One timeout looks the same in both cases. Overtaking does not: in a stall, no later request commits elsewhere. So only an overtaken node's region is penalized.

## Measured in simulated time

`submit/tests.rs` runs the real dispatcher against modeled nodes, without CPU time, from the most distant region. A healthy commit takes 222 ms, and a remote one 340 to 400 ms.
The worst of 240 seeds, half at 16 nodes and half at 120:

| Fault | Slowest request, ms | p99 from 10 s later, ms |
| --- | --- | --- |
| Home region silent, refusing or killed | 901 | |
| The same, silent, for one client at 20,000 requests/s (one seed) | 900 | |
| Home region drains | 404 | |
| f nodes, home region included: silent, or ignoring a seventh | 1,402 | 400 |
| Slow just under the timeout, also with fast probes | 670 | 400 |
| Slow for a third of the requests | 665 | 492 in one seed, under 405 in the others |
| False refusals, at once or after up to 490 ms; invalid receipts | 1,393 | 404 |

The first version failed seven of nine such tests:

| Failure | Cause | Change |
| --- | --- | --- |
| Under overload, 2,098 of 3,601 admitted requests expired before their receipt | A refused request counted as sent, and was retried up to its deadline | Drop a waiting request that cannot finish |
| 11,326 copies in five stalls at 500 requests/s | A second delay sent each request to all standbys | Not if no node has committed for a whole timeout |
| A slow region kept its clients | A probe could not overtake its own original, whose timer starts 0.1 ms later. Any receipt from home counted as a win. | Compare timer starts; a win needs a rival |
| 1,258 ms for the busy client | Four standbys lacked the credit, and others needed handshakes | A busy client keeps more streams open |
| Back home more than 2 s after a heal | A lost probe blocked its stream for 3.3 s | Reconnect after 1 s |
| p99 of 689 ms under nodes that admit one request at a time | Their receipts kept them ranked first | Rank by the last refusal |
| A draining region of 15 nodes was tried node by node | Receipts in flight reset the failover count | Leave at the second draining node |

On a machine at load average 100, 500 refused requests were sent 1,316 times: slow refusals counted as delays. Limiting all retries after `overloaded` fixed that in the model, but let
nodes that refuse late hold a request for 1,564 ms. Now slow refusals stop counting once five regions report overload. Before that, the model sends up to four copies of each request.

With a home region that lies about overload and no quorum elsewhere, a request was sent up to five times. We first blamed the test's limit, and then the copies to all standbys.
The cause was that each region got the whole queue again once its failure had expired. In a stall, a node without a receipt now gets one request per operator.

**Weak.** A faulty region that waits out the 30 s of its penalty record can delay half a second of requests each time. After a late request each client sends two probes per second for 10 s,
which is a tenth of the peak for 1,000 clients. An `overloaded` or `unavailable` error now takes the whole 3.3 s, because a faulty node's refusal must not fail a request.
The library's CPU time per request was not measured.
