# The table of loads

**Problem.** The progress protocol had to be judged at 120 nodes before any real run, but the simulator had older costs, no shared links and no rewrite of the table.
One simulated second at Peak took about 18 s of processor time and 1.5 GB.

**Costs.** Signatures, pairings and messages now follow the measurements of release builds (`docs/simulator.md`). An isolated message costs 85 µs at each end, where it was 35.
A sorted update costs 0.6 µs: 0.27 to join it into 2 million prefixes, and 0.33 to look it up.

**Making it fit.**

| Option | Result |
| --- | --- |
| One request stands for ten | Rejected. The protocol's minimum windows and shares are absolute, so the result would describe another protocol. |
| Write no log unless a node restarts, and share each decoded batch among the nodes. Chosen. | 3 s of Peak take 1.3 GB instead of 4.8, and 44 s instead of 65. The second figures are also of another protocol. |
| Thin LTO | 44 s against 57 s for an incremental build, but 19 processor minutes to build |

A row in which all requests take the lanes still needs over ten minutes at 120 nodes, so those were compared at 32.

**Results** at 20,000 requests/s, with seed 1. The old protocol ran with the old client, and lanes with the new one. Lanes changed slightly between the two tables and afterward.

| 120 nodes | Old: window ms | Failed | Terms | Lanes: window ms | Failed | Terms |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 326 | 0 | 0 | 328 | 0 | 0 |
| `bulk` | 586, at 194,000 updates/s | 0 | 0 | 372, at 174,000/s | 0 | 0 |
| `bulk-narrow` | Infinite, at 42,000/s | 139,647 | 8 | 434, at 167,000/s | 0 | 0 |
| `kill-proposer` | 922 | 0 | 1 | 858 | 0 | 1 |
| `kill-region` | 908 | 0 | 1 | 880 | 0 | 1 |
| `overload` | Infinite, at 5,281 receipts/s | 281,721 | 10 | Unfinished | | |
| `half-cores` | Infinite, at 4,409/s | 34,692 | 6 | Unfinished | | |
| Two and three `withhold` successors | 5,296; 6,590 | 0 | 3; 4 | Unfinished, with `split_batches` | | |

| 32 nodes | Old: window ms | Receipts/s | Failed | Terms | Lanes: window ms | Receipts/s | Failed | Terms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `kill-proposer` | 820 | 20,066 | 0 | 1 | 774 | 20,158 | 0 | 1 |
| `slow-links` | Infinite | 0 | 16,743 | 4 | 8,330 | 12,283 | 0 | 2 |
| `half-cores` | Infinite | 3,474 | 38,020 | 6 | Infinite | 8,215 | 43,550 | 7 |
| `overload` | Infinite | 3,153 | 300,031 | 9 | Infinite | 14,645 | 229,483 | 8 |
| `collude`, each protocol's own | 1,860 | 20,407 | 0 | 1 | 6,578 | 23,801 | 0 | 2 |

**What the simulator misses.** The old protocol does not collapse under `bulk` here, as it did on real machines, and its healthy p99 is 326 ms against a measured 433.
All simulated nodes have the same speed, share no cores and serve no subscribers. So a good row is necessary, and no proof.

Fewer cores show more. `bulk` on 16 nodes of 1.3 cores, with 800,000 updates, moves all load into the lanes: a window of 2,818 ms and three term changes, and 1,908 ms and two with the final rules.
Counting every 24 updates as a request in the throttle gave 2,128 ms instead of the 2,818, which did not justify slowing imports.
