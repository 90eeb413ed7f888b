# 482: A backlog that yields to new requests

**Problem.** New updates must take under 2 s again 5 s after all nodes restart. At `9090a83`, `kill-all` gave 4,379 and 3,973 ms, and `kill-all-backlog` 3,752 ms, with under 1% steal. The machine was
fully busy, and clients sent up to 214,000 extra copies per second. Each client put its new requests first, but nothing put them before *other* clients' backlogs. Those filled every ingress window.
A new request was refused everywhere, became older than 1 s, and then waited with the backlog.

**Method.** The simulator reproduced it, but our first change there altered no figure. Its versions were counters, and the dispatcher takes a version for a time, so the order of a backlog had never been
simulated. They are times now. The table has single runs of

    curlew-harness simulate-load kill-all --fault-at-s 1 --fault-duration-s 2 --retry-without-quorum --duration-s 13 --window-s 1 --cores 2.5

A client sends its backlog only while it has less in flight than it committed in the last T. By Little's law, that holds its latency near T.

| T, ms | Requests exempt from the window | Worst region's p99 from 5 s after the restart, ms | Most extra copies per second |
| --- | --- | --- | --- |
| No window | | 2,370 | 283,012 |
| **500** | **Up to 1 s old** | **1,386** | **63,042** |
| 500 | Up to 2 s old | 1,742 | 126,843 |
| 400 | Up to 1.5 s old | 1,710 | 98,793 |

T = 800 ms, in a harsher run with 2 cores, gave 6,232 ms instead of 7,118. The ingress windows aim for 650 ms, so they stay full, and still refuse new requests.

**Starvation.** Where every request takes longer than T, the window alone never opens. So a backlog always gets an eighth of the commits, and T doubles unless the best stream has answered `overloaded`.
Both rules are from reasoning, and have a unit test. We added the second for failed updates that entry 483 then explained better, so its own gain is not shown. On real processes one run with it
had 1,929 ms, and one without it 1,479 ms, but with a first commit that came 1 s earlier.

**On real processes** (Peak, 16 nodes, 32 vCPUs, seed 301, no LTO), the window and the wait below took `kill-all` from 4,379 to 2,103 ms, and `kill-all-backlog` from 3,752 to 2,394. The peak of
extra copies fell from 214,244 to 51,552 per second. Entry 485 has the runs with the savings of entries 480 and 481.

## Smaller changes, none measured alone

| Observation | Change |
| --- | --- |
| A proposer started cold 250 ms after the quorum, and lost its term. That cost 0.6 s of the 5. | For 1 s after its own cold start, a node waits for a fenced proposer. |
| In `empty-disks`, nodes whose aggregator had crashed complained about the honest proposer. | A node with an unbuilt proposal gets the grace. A faulty proposer can obtain it, as it already could with private proposals. |
| In `equivocate-staggered`, clients opened 1,000 connections per second, alternating between two home nodes that forge receipts. | After an invalid receipt, a stream reconnects once per 3.3 s. The next run had 200 to 770 per second. |
| A second reader found that a node paused during a transfer could start cold on old reports. | The reports must follow the last chunk's timeout. `DELIVERY_TIMEOUT` was redundant, and is gone. |

A reviewer found that one version far ahead of the clock made all queued requests a backlog, so the newest version now counts for 1 s.

## Rejected

Of the hedges in a simulated drain, 119,312 were for "lost" requests and 558 for timeouts. We guessed that the first kind was waste, and delayed it while the cluster is slow. The p99 rose from 1,768 to
2,312 ms, and two dispatcher tests exceeded their limits. The busy region's nodes really do lag, and those hedges leave them.

We also moved streams to untried nodes while all had failed, so that a client tries all 16 nodes before it reports `Unavailable` (entry 410). That is commit `aa0bae5`, and it is withdrawn.
In a partition, clients opened up to 3,000 connections per second with it, and it delayed their return home in a dispatcher test. We also blamed it for 12,125 connection errors at the proxy,
but `partition-three-way` has 11,961 without it, which is unexplained. The reviewer also showed that it helped only the first request of an outage.

## `Overloaded` without a quorum

On a host with 40% steal, `partition-backlog` violated P4 102 times: requests that began without a quorum ended as `Overloaded`. The client took any recent receipt as proof of a quorum. But a node
also answers a request that was decided before the cut, from its table, and a busy host delivers receipts late. A receipt now counts only if its certificate is newer than the request.
That uses the client's clock. A clock that is ahead gives `Unavailable` for an overload, and one that is seconds behind leaves the old error.
