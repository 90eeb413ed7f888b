# The final figures at full size

**Question.** What are the figures of `4001e764` at Peak with 120 nodes, beside release 0.4.0, and under each class of fault? Does every receipt still survive the long run of entry 1167? One machine cannot run that.

The set-up is that of entry 1160. The [performance page](../docs/performance.md) lists the runs, and none with a report violated P1 to P4.

## Where the time goes at Peak

The second of three runs, with 40,080 subscribers. The limit is 180 ms at p99 for one round trip to a quorum, and 225 through the proposer. The p99 is 1.3 times the latter.
Its excess is 68 to 76 ms, against 94 to 101 for release 0.4.0 on the same machines. The target was a third of that.

| Phases of 3,051 sampled requests, ms | p50 | p99 | Mean of the slowest 1% |
| --- | --- | --- | --- |
| Client to admission | 3.0 | 12 | 3.8 |
| Admission to proposal | 61 | 137 | 111 |
| Proposal to reply | 173 | 200 | 184 |
| Reply to verified receipt | 2.3 | 6.6 | 2.6 |
| **Total** | 237 | 294 | 302 |

| Median of 806 views, ms since the proposal | Half of the nodes | 90% | Last |
| --- | --- | --- | --- |
| Received, verified, joined and signed | 64 | 98 | 107 |
| Vote on disk and sent | 66 | 101 | 112 |
| Certificate verified | 166 | 188 | 192 |
| Published | 168 | 189 | 198 |
| At a subscriber | 192 | 222 | 271 |

| Machines, % of the time | Programs | Kernel | Disk | Stolen | Idle | Threads per node that wait for a core |
| --- | --- | --- | --- | --- | --- | --- |
| Median | 37 | 15 | 1.6 | 0.5 | 46 | 0.2 |
| The proposer's | 42 | 27 | 1.3 | 1.4 | 28 | 0.8 |

The last signers were 90 ms from the proposer, and needed 16 to 18 ms beyond the network. So the machines mostly wait, and subscribers no longer cost commit latency: seconds without them have a p99 of 282 to 296.

**What stands in the way of the limit.** A request waits up to 7 ms for its forward and up to a tick for its proposal. Verification at the proposer and at the last voter takes most of the rest. A shorter tick gained nothing on these hosts (entry 1166).
The subscribers pay for this: they get 20 releases per second, and so a view after 25 ms, and 80 to 97 at p99, against a target of 15 and 40.

## Faults

The windows of these runs begin every 10 s, and the fault at second 8 splits its effect over two of them. So the table also has the worst second's p99 of all regions together.

| Case | Window ms | Worst second ms | Why |
| --- | --- | --- | --- |
| The proposer is paused | 439 | 458 | |
| Its region is paused | 927 | 1,171 | |
| An epoch change; a collection | 805; 994 | 825; 982 | |
| A pause, then a `slow` successor | 1,516 | 2,134 | It had 485 ms after 5 s |
| `slow` | 1,614 | 1,601 | The second faulty proposer kept its term, so the p99 stayed at 1.5 s |
| `withhold` | 5,542 | 5,751 | An honest proposer had the role only in the fourth second. Forwards wait 5 Δ in each term at this load. It had 440 ms after 6 s. |
| `collude` | 7,184 | 8,831 | Three faulty proposers, and 277 failed updates. An honest standby had the role from the third second, and later lost the term. The backlog took 8 s to drain. |
| 60 nodes return from a pause | 4,514 | 4,579 | Two term changes. It had 335 ms after 4 s. Clients opened at most 1,902 connections per second. |

## Beyond Peak

| Load | Result |
| --- | --- |
| 60,000 requests/s for 10 s, one client per region | p99 799 ms, and 306 to 434 from the third second on. The tail is between client and admission, and the nodes' machines are 51% idle. |
| 100,000 requests/s | **A collapse:** 161,504 of a million updates failed, with four term changes. Clients sent up to 157,000 hedges per second, and the proposer's machine sent 834 Mbit/s. |
| Bulk on links of 40 Mbit/s | **A collapse:** 17 term changes from second 6 to 30. The rewrite's client had not ended 39 s after the trace, so there is no report. Release 0.4.0 had 12 changes in 27 s. |

The emulation divides a link equally among its busy machines, so the proposer's may get 8 Mbit/s of the 17 that Peak needs. The simulator's links are one queue, and passed this case on 32 nodes (entry 1400). We did not separate those.
With a fifth of both loads on 16 simulated nodes, links of 5 Mbit/s keep the promise and links of 4 do not, although they carry that load without the rewrite. The expected-failure test uses the latter.

## The long run

500 s of Peak with 40,080 subscribers, as in entry 1167. The proposer's region was cut off from second 25 to 340. 39 nodes turned to `mixed` at second 385. All node machines lost power at second 433, and restarted at 441.

**Every one of the 7,087,626 receipts holds in the final table,** and every earlier one in the first table after the restart. As before, that tests the restart, and not the sync.

| Period | Result |
| --- | --- |
| The cut | A window of 867 ms, then a p99 of 302 to 341 |
| The heal | A window of 5,030 ms in the returning region, and 527 in the others. Its nodes were current after 12 s, and all of its subscribers within 35 s. |
| 39 faulty nodes | A window of 907 ms, and about 660 after 15 s |
| The restart | Receipts after 4 s, and a p99 under 2 s after 9 s. 20,082 updates failed around it. |

## 16 nodes on one machine

The performance page has the runs on calm hosts. One host had much more steal for ten minutes, which covered the first alternating pair at Peak and these runs of `4001e764`:

| Scenario | Window ms | Failed updates | Steal | The later run on a calm host |
| --- | --- | --- | --- | --- |
| `mixed` | Over 10 s | 96,402 | 42% | 2,890 ms, no failure |
| `successor-slow` | 6,574 | 246 | 26% | 1,759 ms, no failure |
| `half-cores` | | 80,650 | 22% | No failure |

Of four runs at 70,000 requests/s, one had a p99 of 541 ms at 0.2% steal, which we did not explain. `slow-links` counted 29,414 connection errors at the proxy, which we did not trace.
