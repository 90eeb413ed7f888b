# 20,000 signatures per second on separate machines

**Question** (103): do its fixes hold on separate machines? They did not. The setup is that of entry 103: 24 machines for the nodes, and one client process on 4 cores per region.
Every run below has one update per request and the same seed, in which the most distant region sends 8,700 requests/s. That region is cut from second 23 to 33,
and all nodes lose power at second 47 of 75. Each run had fresh machines, of which some lost up to 12% of their time to their hosts in the last run.

| Build | Failed updates | Healthy p50 ms | Healthy p99 ms: busy region; others | After the power loss |
| --- | --- | --- | --- | --- |
| `37746d6` | 370,349 | 329 | collapsed within 2 s; 599 to 657 | 20 terms, no recovery |
| Changes 1 to 4, and entry 180 | 30,811 | 352 | 556; 386 to 495 | 4 terms; the busy region stayed behind |
| Also change 5 and entry 104 (`451f14e`) | 19,203 | 450 | 2,820; 612 to 695 | 6 terms |
| Final (`bb5e79d`) | 8,294 | 301 | **4,661**; 289 to 381 | 5 terms; the other regions are back at 263 to 328 ms from second 65 |

No run lost a receipt. A run takes four minutes of 224 cores, so changes 1 to 4 were not run singly.

| | Cause | Change |
| --- | --- | --- |
| 1 | A new proposer's window carried 8,000 requests/s. So few bytes were uncertified that no node counted as loaded. Every late request was escalated, and up to 120 nodes forwarded each. | The window of entry 180. Over 1,024 uncertified requests count as load. |
| 2 | Admission counted updates, so the cluster admitted 480,000 such requests, far more than it decides before they time out | A signature counts as 10 updates |
| 3 | An outage made 5 to 21 calls of each request, and the client verified its own signature after each first failure | 1,000 failover calls per second; verification only after a refusal of the request |
| 4 | The client started every submission, so all waited for the processor until they timed out | At most 8,192 at once |
| 5 | A retry of a decided request has its receipt at once. That node then seemed so fast that all others counted as slow. | Slow local nodes are used once the fast ones are full. A superseded request gives no sample. |

Causes 1 to 4 come from the code, the logs and arithmetic. For 5 we had blamed the client's processor, which was 27% idle. The nodes' counters showed about three of 15 ingress nodes refusing requests while the others had none.

**A mistake that the checker caught.** Change 4 first answered `overloaded`. In the cut region that violated P4 18,109 times, since a side without a quorum must say `unavailable`. It now does.

## What remains

- **The busy region misses P5 at the start of the trace,** in the last two runs. In the final one its p99 is 2.4 to 6.7 s for requests of the first 6 s, 613 ms in seconds 8 to 10, and 367 to 404 ms afterward.
  The other regions are fast meanwhile, so it is its one client process or its 15 ingress nodes. A guess, not tested: the step from idle to the full rate meets the minimum admission limit,
  which change 2 made eleven times smaller for such requests, and refused requests back off. Change 5 may also have made it worse.
- After a fault that region drains its backlog so slowly that some requests outlast the harness's retries.
- We suspected the machines' network tunnels, since an aggregator sends 280 Mbit/s. The busiest used 0.6 core, so that is not confirmed.
- Nodes use 0.72 core each, against a target of 0.5 (profile in entry 180).

With requests of 100, the same faults cost no failed update on the final build (200 on `37746d6`), and the healthy p99 was 266 ms (323).

## On one starved machine

`scripts/rejoin burst` sends 250,000 updates at full load during a cut. With 32 vCPUs none failed, and they reached the relays in 4.4 s. Confined to 20 vCPUs, 42,700 failed, and 58,200 before the changes of entry 231.
On a machine that its host starved, 354,200 failed. No run had a violation. Without spare processor time, the backlog outlasts the retries.
