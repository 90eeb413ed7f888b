# Why a healthy cluster collapsed at full size

**Question.** With 40,080 subscribers, the p99 at Peak is twice that without them, and some runs collapse (entry 1165). How much of that is due to reports and lane batches, how much to the
priorities of the processes on a host, and how much to the timers? The simulator has not predicted these hosts, and one machine cannot run 120 nodes at Peak.

The set-up is that of entry 1160, with traces of 20 s. Every run is listed, in its order, and none violated P1 to P4. Steal is that of the median and the worst node machine.

## Removing one feedback at a time

These hosts were the noisiest so far, and reproduced the collapse in every run. The code is `2451e65` with the switches of `1958e21`. From the second row on, the subscribers have a lower priority than the nodes.

| Variant | p50; p99 ms | Failed updates | Term changes | Most requests in lanes per second | Steal |
| --- | --- | --- | --- | --- | --- |
| As it was | 2,544; over 10 s | 72,482 | 5 | 15,623 | 19; 59% |
| Subscribers yield to the nodes | 721; 2,755 | 0 | 2 | 25,102 | 18; 56% |
| **A:** reports go only to the proposer and the owners until a batch is 400 ms old, and a lane sends every 1 ms per active lane | 2,033; over 10 s | 28,159 | 7 | 23,666 | 21; 65% |
| A, with a tick of 20 ms and forwards every 15 | 2,302; over 10 s | 42,755 | 5 | 26,960 | 20; 59% |
| No subscribers. It collapsed before its region was paused at second 8. | 1,046; 9,175 | 1,572 | 5 | 28,109 | 26; 52% |
| The same with A | 1,622; over 10 s | 5,469 | 8 | 26,652 | 30; 57% |
| **Release 0.4.0** | 579; 1,027 | 0 | 0 | | Not recorded |
| **B:** a forward waits 3 s longer | 462; 983 | 0 | 0 | 472 | 20; 53% |
| B, without hedges or complaints | 403; 866 | 0 | 0 | 0 | 12; 43% |
| Without hedges or complaints, but not B | 4,641; over 10 s | 150,324 | 0 | 24,957 | 10; 54% |
| B without hedges or complaints, and nodes never trim their heap, which has huge pages | 320; 1,030 | 0 | 0 | 0 | 6; 46% |
| B without subscribers, and the proposer's region is paused | 345; 1,716 | 0 | 1 | 17,215, for one second | 5; 48% |

**This was a regression, and late forwards alone caused it.** Their timeout followed the longest recent delay, which on an idle cluster is a round trip: 82 ms in the proposer's region. The step to Peak made 2,500 to 11,700
forwards late in its first second. Their lanes doubled `mesh` and `protocol`, and the delay passed the timeout's maximum. The windows then shrank, because they took every delay for a queue: the tenth row
decided 12,000 requests per second on hosts that were 31% idle. The windows now follow the measured service rate.

**Wrong guesses:** that the quadratic reports were the cause (entry 1165), and that this was no regression. Cheaper reports changed nothing, and were not adopted.

## When a forward is late

| Option | Result |
| --- | --- |
| Follow the longest recent delay | The table above. A faulty proposer can also raise that estimate to its maximum. |
| Send one late request into the lane as a probe, and the rest once it has overtaken them, as TCP does (reasoned) | Immune to any delay. But a faulty proposer can hold each of the two rounds for 1.25 s, which breaks P5. |
| Wait longer while the own lane's reports are slow (reasoned) | Faulty forwarders can cause that |
| Always 5 Δ | Five simulator tests with faulty proposers fail, one at 2,152 ms |
| **A round trip, a tick and 0.5 Δ, plus 0.25 ms per node and request in flight, up to 5 Δ** | Chosen. A false timeout costs in proportion to that product. It deletes the estimate, and the restart of the timers after a takeover. |

On eight simulated nodes with 60% steal, a step in the load puts requests into lanes on 2 of 12 seeds, against 8 before, and a quarter as many in total. At 500 requests/s, a proposer that withholds gains about 50 ms.
Two tests whose outcome depends on the seed failed on one parent commit, and passed on the next. For one of them, an epoch change under `withhold`, 4 of 20 further seeds exceed 2 s both with and without this rule.
Forwarding again after a takeover was built and removed: from a distant region, the answer comes after the timeout.

## On calmer hosts

`7b23f70` has that rule, the new windows, a Δ that follows a node's lateness, and clients that send fewer copies. So these rows do not show the rule's own gain. All have subscribers, unless stated.

| Case | Tick; forward interval, ms | p50; p99 ms | Admission to proposal, p50 | Node cores | Steal |
| --- | --- | --- | --- | --- | --- |
| Peak | 19; 7 | 259; 361 | 57 | 143 | 1; 40% |
| | 30; 30 | 260; 350 | 69 | 125 | 3; 47% |
| Nodes do not trim their heap | 19; 7 | 269; 363 | 57 | 142 | 2; 38% |
| Release 0.4.0 | | 297; 396 | | 124 | Not recorded |
| The proposer's region is paused, no subscribers: window 1,013 | 19; 7 | 278; 738 | 56 | 87 | 4; 53% |
| Bulk: no failed update, but a false takeover and a term change at its start | 19; 7 | Window 4,143, the rewrite included | 118 | 153 | 2; 45% |
| `collude`, no subscribers: 20,156 failed, 11 term changes | 19; 7 | 1,379; over 10 s | 113 | 107 | 5; 50% |
| Peak | 30; 7 | 290; 440 | 88 | 119 | 2; 27% |
| | 19; 7 | 313; 522 | 98 | 124 | 3; 44% |
| | 30; 7 | 267; 386 | 64 | 128 | 3; 50% |

No Peak run failed an update or changed its term. One put 211 requests into lanes, and recovered.

**Wrong guess:** that trimming the heap causes the tail. It causes most of a node's 5,000 page faults per second, but without it the p99 is the same, and a node has 140 MiB more.

## On noisy hosts again

`7b54c8f` also has keep-alives from the transport, the throttle of busy operators and the planned first term of an epoch. The last column ends with the steal of the proposer's machine.

| Case | Tick; forward interval, ms | p50; p99 ms | Window ms | Failed updates | Term changes | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| Bulk, 45 s. The rewrite took 14 s. | 19; 7 | | 1,258 outside its region | 0 | 0 | 7; 52; 11% |
| `collude`, no subscribers | 19; 7 | 378; 2,353 | 2,951 | 0 | 2 | 14; 60; 33% |
| An epoch change, no subscribers | 19; 7 | 245; 658 | 849, and 1,026 in a stall 17 s later | 0 | 0 | 12; 43; 13% |
| A collection, no subscribers | 19; 7 | 264; 3,103 | 5,489 | 0 | 2 | 11; 56; 5% |
| Peak | 19; 7 | 337; 2,088 | 2,398 | 0 | 2 | 9; 63; 11% |
| | 30; 30 | 419; 2,214 | 2,544 | 0 | 2 | 13; 57; 37% |
| | 30; 7 to 30 by slack | 279; 389 | 488 | 0 | 0 | 9; 43; 14% |
| | 19; 7 | 343; 1,346 | 1,451 | 0 | 1 | 11; 56; 23% |
| | 30; 30 | 280; 433 | 589 | 0 | 0 | 9; 57; 9% |
| | 30; 7 to 30 by slack | 286; 629 | 741 | 0 | 0 | 11; 69; 19% |

Such hosts still end an honest term in half of the runs, but the lanes then empty within 3 s, and no update fails.

**The timers.** The simulator gives the tick of 19 ms a gain of 32 ms. No real run showed one, and it costs 17 cores. The hosts vary more than the settings, so the choice rests on cost.
The tick is now 25 ms, the longest that allows 150,000 requests per second. Regions whose path is short forward every 22 ms, and the distant ones, which set the tail, every 7. By calculation that halves the proposer's messages.
Clusters of under 48 nodes do not wait. When they did, for 1.5 ms more, that alone moved one simulator test with faulty proposers to 2,014 ms, and another to 2,068. Those promises have no margin.

**Next:** the proposer's machine sets every request's latency, and a quarter of these machines are slow. The proposer could give its role to a standby whose polls are less late. That is not built.
