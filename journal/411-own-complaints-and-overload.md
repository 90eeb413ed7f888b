# 411: Own complaints, a decaying deadline, and overload

**Problem.** `RECOVERY_INTERVAL` protected an honest successor's backlog by not watching for 6 s, and a faulty successor used them. Overload replaced honest proposers. One colluding
operator could take all capacity. Figures are single runs at Peak with 16 nodes, 1,000 clients and 32 shared vCPUs, unless stated. Hosts differed.

## The deadline

| Question | Rejected | Chosen |
| --- | --- | --- |
| How the inherited delay ends | A fall of 1/8 s per second, capped at 11 Δ. By calculation, a backlog of 2 s then needs 32,000 requests proposed in 500 ms. | It falls to zero within 4.9 s, whatever its size |
| When an ingress complains | At the announcement's timeout, 3.6 Δ at 16 nodes. One lost packet exceeds that. | 5 Δ. `loss-silent` had no term change. |
| A request that another node has announced | Skip it. A faulty node can announce it to just those nodes. | Announce it anyway. Slots bound the cost, and clients now make few copies. |
| Late requests that the chain holds | Announce only the newest. A reviewer showed that private proposals then cost two rounds, 22 to 27 Δ. | Announce all after a grace of 3 Δ. That also deleted the distrust timer. |
| A successor that proposes nothing | The inherited delay: 1,700 ms alone, and 2,098 ms with f - 1 accomplices in the simulator | An idle node complains after 5 Δ: 1,814 ms in the simulator |

The idle rule first covered only inherited requests. At 120 nodes the second of three faulty successors proposed those, and then had 2 s. It now covers all.

## Overload

An overloaded node has a queue, and one behind a slow proposer is idle. We measure the fraction of busy time instead of the queue's delay, since a burst raises only the delay.

| Variant | `overload`: percent of the measured capacity | Term changes |
| --- | --- | --- |
| The minimum window follows the idle time | 105 | 7 |
| Also, the utilization falls slowly, and a saturated node makes no own complaint | 61 | 3 |
| Only complaints use the slow fall, and windows hold 650 ms instead of 400 | See entry 413 | |

The second row was a wrong guess: we blamed windows that opened during each term change. But a busy host has a latency of 600 ms without any queue, so windows that aim for 400 ms only shrink.

## A colluding operator

Faulty nodes may announce 25,000 requests/s together, which every node verifies and the proposer must commit. So a fair queue by operator at the proposer could not help. Instead, an
operator above 2,000 requests/s loses its timers while the cluster decides more than the peak, as one over its rate limit already did. `collude` went from 7,807 ms in the release to 1,486
and 2,796 ms. We count requests and not cost, so a bulk rewrite is unaffected; large requests remain a matter of `max_updates_per_second`.

## Slow links

With links of 5.4 Mbit/s, a load just above their capacity stopped all commits for 14 to 38 s. Utilization cannot see that.

1. We first blamed the fixed minimums, which admit 4 s of such a link. Minimums that follow the decided rate after three failed terms did not end the collapse.
2. The logs then showed "the proposer is silent". An aggregator's proposals wait behind the bodies, and it got no keep-alive. Silence also starts the bypass, which sends each message on up to four
   more paths. Meanwhile fetches sent each queued body up to twice more, and added a subscriber per region.
3. Aggregators now get keep-alives, and the mesh reports congested links, which stops fetches, nacks and the proposer's intake. Entry 413 has the result.

## The review

A fresh reader broke the first version on paper in six ways. Fixed: the private proposals above; an excess that ended before the ingress noticed the drop; repeated requests that counted toward
the total; forged bodies that saturated a node. Documented instead: two selective proposers in a row exceed `REQUEST_LIFETIME`, and withholding aggregators in two regions can end a term once
per hold interval. The repair for the first announces a whole backlog at a term's entry, which caused entry 262's collapse.

A second reader reproduced two more. Repeated batches counted as load above the peak, which switched own complaints off: `successor-slow` rose from 1,366 to 2,486 ms in the simulator.
And after a stall had demoted all of a client's streams, a lone request was not hedged for 2.5 s. Both are fixed.

## Utilization is a weak signal

The idle rule first meant a utilization under 35%. A node that verifies on several cores stays below that while it drains 30,000 requests/s, so three honest proposers lost their terms after
`cut-region` healed. Idleness now means that the proposals of the last 5 Δ would not fill the smallest window. The same sum, above 1.1 times the peak, counts as saturation. One change remained.

## Seed 53,699

An honest ingress's clock stepped back by 1 s, and it signed a slot that overlapped one of its own. The faulty proposer broadcast the conflict, and then censored that ingress for the rest of the
term. The release had the same fault: it tolerated steps of only 500 ms. A node now remembers the spans of its slots, and waits while its clock repeats one. It forgets them at a restart, so a
restart within the long slot of a large request can still cause a conflict.
