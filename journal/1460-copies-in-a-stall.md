# Clients amplified a stall

**Problem.** A stall of all nodes looked like a paused ingress, so each client sent 7, 23 and 30 copies in stalls of 0.5, 0.9 and 1.5 s (entry 1240). Beyond capacity, clients sent 100,000 to 170,000 copies per second (entry 1260).
And clients of nodes that drop some requests waited 3.3 s (entry 1201).

## What the copies cost

We counted each transmission by its cause in the simulator, and switched the causes off. One seed each, at `2451e65`, with a script that `982519d7` keeps. Cells are receipts per second; p99 in ms.

| Load | As it was | No hedges | Also no moves and no probes | Most frequent causes |
| --- | --- | --- | --- | --- |
| Peak on 16 nodes of 1.5 cores, `--steal-percent 60` | 17,713; 2,418 | 19,334; 970 | 19,253; 1,112 | After `overloaded` 60,000, moves 33,000, hedges 31,000 |
| `overload`, 1,000 clients | 30,252; failures | 32,106; failures | 36,453; 8,806 | After `overloaded` 257,000, moves 97,000, hedges 42,000 |
| `overload`, 8 gateways | 38,451; failures | 40,073; failures | 50,672; 7,436 | Moves 734,000, after `overloaded` 450,000 |

**Wrong guess: that hedges are most of it.** They start a collapse, but most copies are *moves*. Under overload, a forwarded request overtakes one in a lane, the slower stream counts as faulty, and all its requests go elsewhere.

A trace of one client showed why a censor kept its clients. It answers as soon as a copy has committed. That late receipt counted as the cluster's latency, so the client doubled its timer and hedged only its oldest request.

## Changes

| Change | Effect |
| --- | --- |
| A node that holds a request of 300 to 600 ms sends an empty response after 150 ms of silence. While it responds, only the four oldest requests are hedged, and again only to streams that are idle or committing. | **4, 5 and 7 copies** in those stalls |
| A receipt that a copy may have caused is no sample of the cluster's latency, as in Karn's algorithm | With the others, `voters-collude` fell from 3,166 and 1,516 ms to **1,734 and 1,432** on two seeds |
| No copy or move goes to a stream that is late or overloaded, and a late stream overtakes no other | With the others, 8 gateways under `overload` moved 74,000 and 82,000 requests instead of 190,000 and 161,000, and got 21,400 receipts/s instead of 19,600 |

A liar gains no time in the tests: all 14 attacks also run with continuous keep-alives, and keep their limit of 1,500 ms. The other requests move once a probe or one of the four overtakes.
The keep-alives end at 600 ms, because each probed stream would otherwise get five per second, which is more than the requests.

## What failed

| Attempt | Result |
| --- | --- |
| Copies of a request that a responding node holds go only to idle streams | Probes occupy the honest ones, so the copy went to the second faulty node of the region: 1,851 ms |
| That limit also for a request that a stream has lost | 1,825 ms when a seventh of the requests is ignored |
| A hedge that finds fewer streams than it needs restarts the timer | 1,801 ms |
| After `overloaded`, other regions pause for up to 2 s instead of 0.5 | No change in six runs |
| With that, a window that grows by a quarter, and no move after a late receipt | Up to two thirds fewer moves, but no more receipts, and one of six runs collapsed that otherwise did not |
| After an outage, a backlog goes first, or yields only to the last 1.6 s, or gets a late receipt's whole cost | The last two took the window after a restart of 16 nodes from 2.3-2.5 s to 2.0-2.4, but made that after a heal up to 0.24 s worse. The first made both worse. Three seeds each. |

## What is left

- Two copies per second are free, after a burst of twelve. In trouble that lasts, every client uses them: a tenth of Peak. They are what finds an honest node if faulty ones imitate a slow cluster.
- A node whose requests take 3 s while another stream is timely may be overloaded or faulty, so its requests still move. Without any move, the p99 of a collapse was a quarter lower.
- **A node that delays a third of its requests by 270 ms keeps its clients.** Its average is 415 ms, and another region must be a sixth faster. A lower threshold would only make the attacker delay a quarter.
  The p99 stays under the aim of 500 ms.
- **A client may not find the only node that works for it.** Nine streams and two new connections per second reach 13 nodes in 2 s. More would bring back the 100,000 connections per second after an outage.

## Bulk writers

At full size, 180,000 updates of a rewrite failed. The replay submitted it open loop, and counted an update as failed 10 s after its scheduled time, whatever the cluster's rate. It now has a window, as every writer of the product has, so
**its failures are not comparable with earlier runs, and its duration is the figure.** `BatchWriter` had a similar fault: its deadline assumed 10,000 updates/s. An import and a stream of 200,000 updates each, at once, on eight nodes that shared one core, finished in 16 s.
