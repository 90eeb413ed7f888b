# Faults at full size, and a power loss

**Question.** Does every update with a receipt survive a region's cut of five minutes, 39 faulty nodes and a power loss on all machines, at Peak with 120 nodes? And what are the figures of the
main cases with the measured Δ's new limit and the tick of 25 ms? One machine cannot run that.

The set-up is that of entry 1160, and the code is `0ade7e8`. No run violated P1 to P4. The [performance page](../docs/performance.md) lists every short run.

## The long run

500 s of Peak with 40,080 subscribers. The busiest region, which had the proposer, was cut off from second 17 to 333. 39 nodes turned to `mixed` at second 385, and stayed faulty. All node machines lost power at second 426, and restarted at 434.

**Every one of the 7,039,090 receipts holds in the final table,** and every earlier one in the first table after the restart. The log's direct writes survive these machines' power loss, so this tests the restart, and not the sync.

| Period | Result |
| --- | --- |
| The cut | A window of 1,012 ms, then 314 to 393 |
| The heal | A window of 2,918 ms, in the returning region. Its nodes were current after 13 s, and its 5,010 subscribers after 22 to 32 s. |
| 39 faulty nodes | A window of 1,340 ms, and 534 to 776 from then on |
| The restart | Receipts after 5 s, and a p99 under 2 s after 17 s. 67,920 updates failed around the outage. Then 485 ms. |

## Where the time goes at Peak

The second of three runs with subscribers. The limit is 181 ms at p99 for one round trip to a quorum, and 226 through the proposer. The p99 of 345 is 1.5 times the latter.

| Phases of 3,129 sampled requests, ms | p50 | p99 | Mean of the slowest 1% |
| --- | --- | --- | --- |
| Client to admission | 4.1 | 18 | 6.6 |
| Admission to proposal | 72 | 162 | 157 |
| Proposal to reply | 184 | 219 | 196 |
| Reply to verified receipt | 3.3 | 11 | 5.2 |
| **Total** | 265 | 345 | 364 |

| Median of 794 views, ms since the proposal | Half of the nodes | 90% | Last |
| --- | --- | --- | --- |
| Received, verified, joined and signed | 71 | 106 | 121 |
| Vote on disk and sent | 73 | 110 | 134 |
| Certificate verified | 179 | 197 | 203 |
| Published | 182 | 199 | 212 |
| At a subscriber | 190 | 211 | 235 |

| Machines, % of the time | Programs | Kernel | Disk | Stolen | Idle | Threads per node that wait for a core |
| --- | --- | --- | --- | --- | --- | --- |
| Median | 47 | 21 | 1.5 | 3.9 | 25 | 1.2 |
| The proposer's | 47 | 27 | 1.1 | 11 | 14 | 3.3 |

The last signers were in the most distant regions, on hosts with 17% steal, and needed 30 ms beyond the network.

- **With subscribers, the p99 is no better than that of 0.4.0:** 346, 347 and 346 ms against 364, 351 and 347. The subscribers get a view in 7 ms instead of 36, and `readers` take 0.42 cores per node for that, against 0.17.
- **Without them, calm seconds have a p99 of about 300 ms,** in the three runs that had none.
- **The proposer's machine is the busiest,** and admission to proposal holds most of the slowest requests' excess. A proposer that served no subscribers, or gave its role to a less busy standby, is the next thing to try.

## Worse than in entry 1166

Bulk changed the term three times, from second 10 on, and the other regions' window was 3,596 ms instead of 1,258. `collude` failed 2,630 updates instead of none, although these hosts had less steal.
Each is one run. The limit of 250 ms on the measured Δ and the new timers both came between them, and we have not separated them.
