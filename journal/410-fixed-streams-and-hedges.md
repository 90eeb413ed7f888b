# 410: Fixed streams and hedged requests

**Problem.** A receipt later than 400 ms started probes, and probes opened connections: up to 1,500 per second from 1,000 clients. That made more receipts late, so a busy host alone
could start a collapse. An earlier prototype had six fixed streams, hedged every request at 4 Δ and sent it to all streams at 10 Δ. It was worse than the release under overload, and a node
that answered at 490 ms kept its clients.

**Method.** We kept the release's dispatcher tests with their limits, ran them on 240 seeds instead of 24, and changed the design until they passed. They bound latency and extra transmissions
together, which is why the prototype's timers were not enough: by calculation, hedging along a ranked list sends 4.9 s of traffic again in a stall of 2 s, and the limit is 2.

| Rule | Reason, or the failure without it |
| --- | --- |
| Seven streams, two of them at home | With one, a single crashed node sends its clients to another region until the reconnection |
| A request is hedged once without evidence. The oldest goes to all streams. | In a stall that demotes every stream within 1 s, and hedging stops. With two faulty nodes in a row, an honest one is known by the second timeout. |
| A stream has *lost* a request if another one committed a request that was sent no earlier, as in TCP's RACK | Our first version also counted a hedge that the original beat. In a uniformly slow cluster the streams then accused each other: 27,594 transmissions for 5,000 requests. |
| Demoting the first stream marks the others as unconfirmed | New requests went to the next faulty stream, although an honest one had just answered: 1,500 ms |
| Hedges prefer streams without a fault in 10 s | A second hedge went to three faulty nodes: 1,514 ms, seed 123 |
| A request does not wait for its probe | A faulty node's refusal of a probe delayed the retry: p99 520 ms instead of 402 |
| Extra streams only when the best one lacks credit | A backlog in an outage opened streams, which ranked first and got the backlog: 4,984 transmissions in 5 s, limit 100 |
| Late again within 2 s: demoted for 30 s, but only while another stream has no faults | Replaces four penalty levels. The condition keeps overload from moving clients away from home. |

## What 1,000 real clients found

On a host that lost 13% of its time, the median was 470 ms, just above the timeout. Nothing collapsed and one connection opened, but clients sent 10,000 to 23,000 extra requests per second.
Now a late request that commits on its first stream doubles the timeout for 2 s, the oldest request goes to all streams once per 2 s, and a stream with a healthy substitute is probed about
once per second. We made those three changes together. The test for them first had a guessed limit of 572 extra transmissions and measured 693 of 4,500, so it now allows a quarter.

## The order of a backlog

| Order | `kill-all-backlog`: p99 from 5 s after the restart |
| --- | --- |
| Newest first, once the oldest has waited 2 s | 2,421 ms. A resubmitted request looked new. |
| The same, by the request's version | 2,540 ms. A request that was refused once stayed under all newer ones. |
| In order among those within 1 s of the newest | 1,507 ms. But under `collude` a backlog of under 2 s starved: window 7,770 ms, and 79 updates failed. |
| The same, only once the queue spans 3.3 s | Not run. After `cut-region` the backlog is just under 3.3 s, and new requests waited for it: 2,533 and 2,558 ms. |
| **The same from 2.5 s** | See entry 413 |

## Rejected

- Keeping an overloaded client in its own region, because remote receipts took as many wide-area bytes as the protocol did on slow links. By calculation, the busiest region's nodes get 2,700
  requests/s each from the fair queue during a drain, and need 4,300.
- Trying every node in an outage, as the release did. `report_unavailable_after_trying_all_regions` now expects nine nodes in eight regions and at most 14 probes. A second reader called that
  weaker: a client that can reach just one node of a region may have its stream at another, and moves there only after a break or 10 s.

**Cost.** Without tests, the client's submission code went from 2,004 to 1,909 lines, and the mempool from 2,412 to about 2,900. The prototype was far smaller, because it omitted credit, overload, denials and gateways.
