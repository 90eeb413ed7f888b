# 362: What the simulator found in the new protocol

The rewrite passed its first 200 seeds without a change, and later 3,000 with the final oracle. No run broke a safety rule. Scenarios and loads found three bugs in progress.

| Bug | How it showed | Fix, and its effect alone |
| --- | --- | --- |
| An offer by id adds a fetch, for which `OVERDUE_TIMEOUT` left too little time | At 6.5 Δ, 39 nodes removed a busy honest proposer that the old protocol kept | 7.5 Δ. A slow proposer then holds a median of 750 ms instead of 650. |
| A starved node became proposer, and its catch-up source answered only `Pending`. That timeout is 1.5 s, and a term's first is 0.9 s. | `withhold` on 10 nodes: an honest proposer lost its term, and the worst region's p99 was 2,012 ms | While no certificate forms, ask one more source every 50 ms: 1,200 ms, also with the shorter `OVERDUE_TIMEOUT` of 7.5 Δ for 8. Its scenario test fails without it. |
| Each peer had three shares of the proposer's verification, so its own flood delayed its announcements | `collude` on 10 nodes ended an honest proposer's term | One share per peer, announcements first: no such change in 10 s |

## Old against new

16 nodes with 2 cores each, 20,000 requests/s, seed 1, one run each. Figures are the p99 of the 10 s after the fault, or of the first 2 or 3 s where marked *. The old protocol ran with
the first mesh costs of entry 360. In the new one this seed draws **two faulty proposers in a row** under every attack; in the old one it drew one.

| Clients | Protocol | Healthy | `kill-proposer` | `withhold` | `slow` |
| --- | --- | --- | --- | --- | --- |
| 128 µs per call, each request fails over | Old | 312 ms | 8.7 s, 42 fail | 1.4 s | 17,390 fail |
| | New | | **2,705 fail** | **2,027 fail** | **85,991 fail** |
| | New, API and admission threads at nice 5 (not landed) | | 1.1 s * | 1.8 s | 4.4 s |
| 128 µs per call, streams fail over | New | | 1.0 s * | | **8.7 s**, 94 fail |
| 23 µs per call, streams fail over | New | 274 ms | 0.9 s * | 1.6 s | 1.7 s |

23 µs is the measured cost of a read call, and stands in for a request on a stream, which was not measured. With 3 cores, the second row's `kill-proposer` has 0.9 s *.

**So the collapse is not gone.** The protocol's own work stays bounded, at 1.6 signature checks per request at worst. But retries take the cores through the API threads, which have the protocol thread's priority.

## Still open

**Overload ends terms.** The admission windows together never fall below 36,000 requests, and all of those get announced. Offered 60,000 requests/s, with free calls, 8 nodes with 1.5 cores each gave:

| Variant, 5 s | Receipts/s | Term changes |
| --- | --- | --- |
| Defaults | 26,000 | 2 |
| `MIN_CLUSTER_WINDOW` 150,000; verification at nice 5 | 24,900 | 0 |
| `MIN_WINDOW_COST` 70,000, an eighth of the announcement rate; verification at nice 5 | 26,000 | 0 |

Both changes would let a slow proposer throttle the peak, so neither has landed. `half-cores` had 3 term changes, and the backlog after `partition-half` 4. After `kill-all`, six terms ended with a silent proposer,
and commits resumed after about 4 s.

Under `collude`, whose flood exceeds the capacity, p99 stays near 1.5 s. A smaller proposer window, a third of the announcement rate and a lower priority of verification each left it there. The cause is unknown.
