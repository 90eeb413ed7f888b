# Failover and load at full size

**Question.** The standby, the forward window, the client's budget of copies and the drain before a seal were built on 16 real nodes and on 120 simulated ones. Do they hold on 120 real nodes with
40,080 subscribers, where hosts lose processor time in bursts? One machine cannot run that.

The set-up is that of entry 1160, with traces of 20 s, and 26 s for an epoch change. Faults begin at second 8. The busiest region, with 43% of the clients, is the proposer's. Every run is listed, in its order, and none violated P1 to P4.
Steal is that of the median and the worst node machine. A window is one of the fixed periods of 10 s.

## First set of machines

They lack AVX-512, and a signature costs a node 26 µs there, against 14 in entry 1160.

| Code | Case | Subscribers | p50; p99 ms | Window ms | Failed updates | Term changes | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `d2a4e3a` | Peak | 40,080 | 2,132; over 10 s | Over 10 s | 54,379 | 6 | 4; 39% |
| | Peak | None | 270; 365 | | 0 | 0 | 3; 31% |
| | Peak | 40,080 | 1,689; over 10 s | Over 10 s | 15,842 | 6 | 3; 46% |
| `472e8ac`, of entry 1160 | Peak | 40,080 | 1,923; over 10 s | Over 10 s | 36,499 | 7 | 4; 49% |
| `d2a4e3a` | The proposer is paused | None | 262; 335 | **357** | 0 | 0 | 3; 23% |
| | Its region is paused | None | 339; 1,745 | 2,118 | 0 | 2 | 4; 36% |
| | An epoch change | None | 327; 7,041 | 7,725 | 0 | 2 | 5; 35% |
| `c634e70`, timeout 600 ms longer, window 8 times | Peak | 40,080 | 381; 1,054 | 1,320 | 0 | 1 | 4; 34% |
| `c634e70`, tick of 60 ms | Peak | 40,080 | 977; 8,098 | 9,478 | 405 | 5 | 4; 30% |
| `c634e70` | Bulk | None | | 2,431 outside its region | 0 | 2 | 7; 49% |

**Healthy Peak collapsed with subscribers, and so did the code that had passed on faster machines.** The subscribers' processes and the nodes' readers fill the hosts. A few late forwards then take lanes, and any lane makes every node
report to all others. With 120 active lanes, each node also checks 2,640 headers per second. `protocol` goes from 0.19 to 0.33 cores, and `mesh` from 0.07 to 0.22, so more forwards are late. The state sustains itself.
With next to no lanes, the same machines held a p99 of 460 to 780 ms in each of the first 15 seconds, until a term change whose cause we did not find. A longer tick did not help.

**Wrong guesses:** that the standby's false takeovers caused this, since a node that we polled saw none in two runs; and that it was a regression.

Peak without subscribers, where half of the machines' time is idle:

| Phases of 3,054 sampled requests, ms | p50 | p99 | Mean of the slowest 1% |
| --- | --- | --- | --- |
| Client to admission | 3.2 | 20 | 5.4 |
| Admission to proposal | 75 | 163 | 143 |
| Proposal to reply | 183 | 232 | 230 |
| Reply to verified receipt | 3.4 | 25 | 6.7 |
| **Total** | 270 | 360 | 385 |
| Limit through the proposer | 176 | 227 | 198 |

| Median of 673 views, ms since the proposal | Half of the nodes | 90% | Last |
| --- | --- | --- | --- |
| Received, verified, joined and signed | 71 | 103 | 111 |
| Vote on disk and sent | 73 | 106 | 126 |
| Certificate verified | 178 | 198 | 203 |
| Published | 180 | 201 | 215 |

The median machine spent 29% in programs, 9% in the kernel, 3% on disk and 56% idle, and 3% was stolen. The nodes that signed last were in the most distant regions, or on a host with 28% steal.

## Second set of machines

`19691bc` has no forward window, and its readers release fewer views while they wait for processors. The hosts took four times as much time, so these rows cannot be compared with those above.

| Case | Subscribers | p50; p99 ms | Window ms | Failed updates | Term changes | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| Peak | 40,080 | 394; 817 | 867 | 0 | 0 | 13; 51% |
| The proposer's region is paused | None | 336; 911 | 1,211 | 0 | 1 | 16; 58% |
| The same, with a lane's batches every 120 ms and reports every 180 | None | 308; 835 | 1,089 | 0 | 1 | 9; 57% |
| An epoch change | None | 367; 1,876 | 2,212 | 0 | 4 | 16; 51% |
| Bulk | None | | 1,023 outside its region | 180,000, all of the rewrite | 0 | 17; 58% |
| 39 `collude` nodes, with the proposer | None | 2,000; over 10 s | Over 10 s | 48,993 | 9 | 20; 53% |

After the region's pause, lanes now carry the load for one second instead of six. The longer intervals decide nothing, since that run had less steal.

## What stands in the way

1. **Lanes cost most when processor time is scarce.** Reports should travel through one node per region, headers should be verified in batches, and a lane's interval should grow with the number of active lanes.
2. **A backlog ends honest terms.** After the epoch change, terms ended 1.4 to 3.2 s apart, at least two of them for an overdue request, and each refilled the lanes.
3. **The forward interval and the tick** are about 30 of the 94 ms that the median request takes above its limit.
