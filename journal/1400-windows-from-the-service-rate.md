# Windows from the service rate

**Problem.** Four windows each held what was acknowledged within a target delay, with a minimum that was sized for the peak and vanished after a late acknowledgment. That was wrong in both directions:

- A cluster at half of the peak's capacity admitted 3.6 s of work before any minimum vanished. Terms then ended, and receipts fell to 5,000 per second.
- On noisy hosts a lane takes over 650 ms without any queue. The windows then shrank without end: 120 real nodes carried 12,000 requests/s while their hosts were 31% idle.

Latency is the wrong signal. A faulty proposer can raise it too, which is why each minimum had its own exceptions.

## Where admitted requests waited

Sampled every 100 ms in `half-cores` on 8 simulated nodes: **in the proposer's inbox**, which grew to 12 MB while the voters had no queue. Its protocol thread got 0.12 of the node's 0.5 cores, since
verification threads had the same weight. Lane batches waited there behind forwards, and so became overdue.

The simulator exaggerated that. It split a batch over threads from 320 signatures on, and the product does so from 2,048 (`f30e6d5d`).

## Decision

Every node verifies and joins every request, so it can measure the cluster's capacity on itself: the bytes verified per second in which it had work. `docs/protocol.md` section 5 has the three limits that follow from it (`cbd5bbee`).
The lane's window, its refusals, the recovery of minimums, two further rates, the double count of large requests and the rule that closed the proposer's window beside a flood are deleted. Verification runs at nice 5.

Each change's own effect, in single simulated runs. Overloaded runs are chaotic, so only large differences count.

| Change | Load | Before | After |
| --- | --- | --- | --- |
| Minimums from the service rate | `half-cores`, 8 nodes: admitted p99 | 2,699 ms | 1,279 ms |
| Verification at nice 5, with the old windows | 32 nodes of 0.6 cores at 8,000/s and 50% steal: window on two seeds | 3,534; 5,896 ms | 904; 4,248 ms |
| Headroom instead of the double count, and an open verification window | `bulk` on 24 nodes of 0.8 cores: window; rewrite | 1,834 ms; 149,000/s | 904 ms; 182,000/s |
| A lowest rate of 1/64 of the peak, not 1/16 | 4 nodes on 0.5 Mbit/s: term changes in three seeds | 11, 13, 13 | 3, 1, 1 |
| No rule for the proposer's window beside a flood | `collude` at Peak, 10 nodes: window | 6,736 ms | 6,402 ms |

## What failed

| Variant | Result |
| --- | --- |
| A window of 0.5 s of the service rate | It throttles a cluster near its capacity: 1,596 ms on the 32 nodes, against 904 |
| Only lanes verified at nice 5 | 4,826 ms on those nodes, against 874. The protocol thread must outrank all verification. |
| The API at nice 10 as well | A flood starves it: 6,278 ms under `collude` on 8 nodes, against 3,910 with the old priorities |
| A saturated node verifies lanes up to the whole window | `collude` on 8 nodes: 5,010, 3,062 and 3,760 ms with 2 to 6 term changes. With shares alone and a smaller proposer's window: 2,546, 2,408 and 2,946, with one. |
| A full link only counts as busy time | `slow-links` on 8 nodes: 5,586 ms against 2,244. The estimate returns as soon as the link drains. |
| A full link lowers the rate after 3 Δ instead of 7 | `slow-links` on 16 nodes: 4,461 receipts/s, and 30,710 failed updates in two seeds |

The variants are in `b3c86c1b` and `e6ebe079`.

## Result

16 simulated nodes at Peak with `--steal-percent 38`, on two cores, and 1.6 before `half-cores`. Before is `2451e659` with seed 1. After is `f557b3e9` with seeds 1 and 2, and includes the same hours' changes to clients and timeouts.

| Row | | Window ms | Admitted p99 ms | Last 2 s, ms | Receipts/s | Failed updates | Term changes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `half-cores` | Before | Infinite | Over 3 s | 4,202 | 5,059 | 7,714 | 3 |
| | After | 8,564; 9,524 | 1,462; 1,846 | 1,818; 1,554 | 12,407; 13,019 | 15; 209 | 0; 1 |
| `overload` | Before | Infinite | Over 3 s | 4,834 | 21,432 | 67,335 | 3 |
| | After | 9,024; infinite | 1,439; 2,128 | 1,764; 4,184 | 40,229; 25,495 | 168; 87,722 | 0; 0 |
| `slow-links` | Before | 7,502 | Over 3 s | 1,804 | 13,961 | 0 | 2 |
| | After | 8,724; 5,358 | 2,839; over 3 s | 2,828; 2,428 | 11,924; 15,933 | 19; 0 | 2; 2 |
| `collude` | Before | Infinite | 1,793 | 3,892 | 21,353 | 9,783 | 2 |
| | After | 9,122; 7,498 | 2,235; 2,339 | 3,410; 3,408 | 23,072; 22,371 | 450; 0 | 2; 1 |

The window cannot be 2 s while clients offer more than the capacity and retry for 10 s. Shortly before `5774e54d`, `bulk` on 120 simulated nodes had a window of 558 ms at 168,000 updates/s, and `bulk-narrow` on 32 had 982 ms at 169,000, both without a failure or a term change.

## What stands in the way

- **Links.** The service rate measures processors. It learns of a full link only from a late batch, and each node on its own. So `slow-links` is no better than before, and 4 nodes on 0.5 Mbit/s fail 1,600 to 2,800 of 15,000 updates, against 670 in one earlier run.
  The transport's delivery rate would be the matching measurement.
- **A proposer that is slower than its voters.** They then have headroom, and admit up to 1.6 s of work. `half-cores` on 8 nodes has an admitted p99 of 2.3 to 2.4 s on three seeds.
- **Floods** at larger sizes: entry 1402.
