# 412: The new progress rules at 120 nodes

**Question, written before the runs.** At 16 nodes an announcement costs 15 messages, and at 120 it costs 119, on hosts that carry about 50,000 datagrams per second. Entry 262 shows that one
host cannot predict this. Do honest successors keep their terms at 120 nodes with the decaying deadline and own complaints, and does the run with `mixed`, a cut and a power loss recover?
120 nodes need about 100 cores at Peak, so the smallest cluster is that of entry 262: 24 machines of 8 cores, and one client machine per region.

**Answer.** Yes to both. Peak with 1,000 clients and 100,000 prefixes, release builds, 30 s per run. No update failed, and nothing violated P1 to P4. The client machines lost 1 to 7% of their
processor time. The keys fix the sequence of proposers, so there were three sets of keys. The release had 4,375 ms under `slow`.

| Code | Attack | Keys | Proposers after the start: faulty (F), honest (h), paused (p) | Window ms | Worst region's p99 in the last 10 s |
| --- | --- | --- | --- | --- | --- |
| First version with the congestion signal | `slow` | 1 | F h h | 1,060 | 1,012 |
| | `withhold` | 1 | F h | 1,508 | 621 |
| | `mixed` | 1 | F h h | 1,525 | 566 |
| | `slow` successor, 38 faulty | 1 | p F F F h | 5,059 | 376 |
| `1a40e66` | `slow` | 1, 2, 3 | F h | 1,043; 1,136; 1,080 | 446; 472; 456 |
| | `withhold` | 1, 2, 3 | F h | 1,505; 1,382; 1,231 | 453; 495; 524 |
| | `slow` successor, 38 faulty | 1 | p F F F h | 4,878 | 443 |
| | | 2 | p F F h | 2,589 | 411 |
| | | 3 | p F h | 1,755 | 464 |
| | `slow` successor alone | 3 | p F h | 1,755 | 338 |

The first version replaced an honest proposer in two of four runs, and `1a40e66` in none of ten. After several faulty successors, p99 was under 2 s again within 2 s of the last change.

**Entry 262's run.** 39 `mixed` nodes from second 5, one region cut off from 15 to 23, a power loss on all nodes at 31, and a restart at 33.4. No update failed, where 87,903 had, and 10,108 ended as
`unavailable`. The cut left fewer than 80 honest nodes connected, and cost five term changes. New updates had a p99 of 1,403 ms in the second after the heal. After the restart it was 2,494 ms in second 38,
1,432 ms in second 39, and about 470 ms from second 46 on. So the target of 5 s is missed by up to 0.6 s: the cold start takes 4 s of them.

**Not reached.** With 39 faulty nodes, p99 stays at 450 to 520 ms instead of 400. The busiest region is all faulty, so its clients add a round trip. `withhold` leaves too few nodes with a late
request for own complaints, we infer, and takes the slower path through announcements.
