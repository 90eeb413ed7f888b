# The leaderless fast path

**Problem.** A commit takes three wide-area delays: ingress to proposer, proposer to acceptors, votes to the ingress's region.
Entry 002 modeled a path with two, at a median of 199 ms, and rejected it without building it. It is now built in the production state
machines, in commit `2a4f5d2`, which main holds in its history only, behind one switch: `fast_path = true` in a node's configuration, `--fast-path` in the harness.
"Proposer" below is the same binary with the switch off, which is commit c0daced's proposer path, before its later tuning.

**Verdict: it does not win overall, so it is not the default.** It wins while every broadcaster is honest and punctual: p99 219 against
262 ms at 16 nodes and full load, for the same CPU and a tenth fewer bytes. At 120 nodes the gain was 24 ms for 12% more CPU. But one faulty
broadcaster holds the whole cluster's p99 above the proposer path's (by 51 to 63 ms in the simulator, without ever being accused), each failure costs a takeover,
and a shortage of CPU hurts it more. It also adds 1,500 lines beside a proposer path that must stay complete.

## Design

- **Delegated heights.** A term's sequences form ranges of 2^32; odd ranges hold ticks. The proposer announces a *schedule*: a range, a start time
  and one *broadcaster* per region. Tick k has a fixed height in the range and the timestamp start + k × tick, so no clock reading enters a header.
  The tick is the proposer's: 10 ms at 16 nodes, 33.6 ms at 120.
- **A tick.** An ingress forwards to its own region's broadcaster, which sends one batch per tick, even an empty one, to the other seven.
  With all eight batches a broadcaster joins them, derives the header, and signs an ordinary proposal for its own region. Votes, fsync, partial
  certificates, certificates and receipts are the existing code; `acceptor.rs` is unchanged. An empty tick gets a header only every 130 ms.
- **The proposer is a broadcaster too,** and its proposals of the ticks are valid everywhere. So fetches, direct headers, nacks, escalation and
  complaints still work. A region without a broadcaster, and a node whose broadcaster starves it or gives it another table, follows the proposer.
- **Entry.** The schedule is announced 200 ms ahead. The proposer goes on proposing until tick 0, whose parent height is fixed in advance, so nothing pauses.
- **Takeover** is a proposal above the range, which outranks whatever was signed at a tick. Requests that only some acceptors signed come back in nacks.

| Trigger | Takeover |
| --- | --- |
| The proposer lacks a batch one round trip + 50 ms after its expected arrival | At once, from the decided view |
| A broadcaster's hash chain of a sender's batches differs from the proposer's | The same |
| A tick is uncertified 320 ms after the proposer built it | The same |
| Over 5% of a sender's batches are 30 ms late, or a region can rejoin | At a tick announced 200 ms ahead; the stream continues |

- **The way back.** A new schedule follows after 1 s, doubling with each recent one up to 256 s. The accused node is suspended for 30 s, doubling. Batches
  are authenticated by the link, not signed, which saves 700 verifications a second per broadcaster; so an accusation proves nothing, and the accuser loses rank too.
- **Clocks.** Ticks are aligned on the median of the nodes' clocks, from the offsets that heartbeats already measure.

Only reasoned about: batches from each region to all 120 nodes (15 times the wide-area bytes), and the proposer arbitrating each tick at the tick's
own height (acceptors that signed the full join have signed about nine more ticks by the time they hear of it).

## Simulator

`curlew-harness simulate-latency SCENARIO --nodes N --duration-s 20 [--fast-path]`: the testnet's round trips, fsync of 0 to 4 ms, no CPU time,
200 single-update requests a second. The fault starts at 1 s, so its first second is in the p99. Cells are p50 / p99 in ms; ranges cover three seeds at 16 nodes, and 120 nodes had one.

| Scenario | 16, proposer | 16, fast path | 120, proposer | 120, fast path |
| --- | --- | --- | --- | --- |
| Healthy | 213-214 / 244 | **189 / 200** | 228 / 268 | **203 / 226** |
| Clocks up to ±40 ms off | 213-214 / 244 | **189 / 200** | 228 / 268 | **203 / 225** |
| 1% of messages retransmitted | 221-222 / 377-380 | **190 / 202-204** | 229 / 348 | **205 / 242** |
| A remote region is cut | 221 / **232-233** | 191 / 242-268 | 233 / **256** | 206 / 282 |
| f voters fall silent | 225-240 / 424-983 | 194 / 500-977 | 252 / **632** | 211 / 855 |
| A broadcaster equivocates | 213-215 / **243-244** | 192 / 310-373 | 228 / **268** | 228 / 500 |
| A broadcaster withholds | 222 / **244** | 193 / 344-376 | 236 / **268** | 237 / 433 |
| A broadcaster sends as late as it may | 221 / **244** | 209 / 300-307 | 235 / **268** | 223 / 319 |
| Healthy: wide-area messages a second | 7,100 | 11,100 | 7,000 | 7,800 |
| Healthy: wide-area payload, MB/s | 2.1 | 1.7 | 2.7 | 2.4 |

In the three attacks, whichever node of one region has the role attacks. On the proposer path it withholds or delays its partial certificates as aggregator,
and has nothing to equivocate with. At 16 nodes, two takeovers exclude a region that equivocates or withholds, and 80% of receipts still come from ticks. At 120 nodes the region has 15 nodes to
spend: five takeovers, and 5% from ticks. The backoff makes those rare in a long run. **The late broadcaster is the lasting loss**: 24 ms on every message and
a 160 ms stall every 3.2 s stay inside the limits, so no takeover comes. Tighter limits would narrow that, and accuse honest nodes under load; I did not try them.
In one of the four silent-voter runs the takeover came too late to prevent a term change; the proposer path had none.

## Real processes

On 32 cores, with 15 s traces and one figure per run. No run had a violation or a failed update.

| Scenario | Design | p50 ms | p99 ms | Node cores | Wide area, MB |
| --- | --- | --- | --- | --- | --- |
| Healthy, 16 nodes, 20,000 updates/s | Proposer | 242, 237 | 263, 260 | 7.2, 7.8 | 84, 87 |
| | Fast path | 207, 205 | **220, 219** | 7.4, 7.7 | 77, 77 |
| Healthy, 120 nodes, 2,000 updates/s | Proposer | 235 | 283 | 7.5 | 45 |
| | Fast path | 229 | **258** | 8.3 | 47 |
| 1% loss * | Proposer | 283 | 460 | 5.8 | 78 |
| | Fast path | 220 | **329** | 7.3 | 121 |
| A broadcaster equivocates * | Proposer | 241 | **337** | 6.4 | 86 |
| | Fast path | 234 | 481 | 6.4 | 84 |
| A broadcaster sends as late as it may * | Proposer | 266 | **354** | 6.2 | 84 |
| | Fast path | 256 | 464 | 6.5 | 83 |

\* 16 nodes, 20,000 updates/s, with two clusters side by side, which raises both designs' figures.

The proposer path, tuned in the meantime, reached 254 ms in the 120-node case; the fast path has none of that tuning.

**The planned three runs per scenario on the 8-core machine failed**: other jobs kept its load average between 30 and 160. So clock offsets, the cut,
silent voters and withholding have clean figures only from the simulator. These are the final code's runs there (16 nodes, 20,000 prefixes,
1,000 updates/s, nodes at normal priority). The load varied within each pair, so they show only that the fast path degrades further without CPU: its p99 was worse in 8 of 9 pairs.

| Scenario | Proposer, p50 / p99 ms | Fast path | Takeovers | Load average |
| --- | --- | --- | --- | --- |
| Healthy | 372 / 609 | 649 / 2,662 | 3 | 32, 51 |
| Healthy | 318 / 631 | 2,982 / 8,856 | 6 | 50, 73 |
| Clocks ±5 ms | 1,116 / 1,911 | 1,627 / 5,628 | 8 | 59, 65 |
| Clocks ±40 ms | 1,302 / 2,808 | 2,802 / 7,492 | 6 | 67, 68 |
| Clocks ±40 ms | 545 / 1,033 | 711 / 2,482 | 2 | 50, 52 |
| 1% loss | 962 / 2,128 | 7,426 / 27% failed | 6 | 67, 79 |
| A remote region is cut | 312 / 759 | 282 / 513 | 1 | 54, 52 |
| Silent voters | 498 / 1,217 | 649 / 2,122 | 3 | 57, 71 |
| A broadcaster withholds | 314 / 782 | 518 / 2,773 | 4 | 54, 54 |

In two more pairs, at load averages of 94 to 161, updates timed out in both designs. One of those runs, with the switch off, reported three P4 violations: reads in the cut region timed out.
At this light load the empty batches show: the fast path sent 26 MB against 18 in the first healthy pair, and more in all nine.

## What each change gained, and what failed

All from the simulator at 16 nodes, 15 s, one seed.

| Change | Before | After |
| --- | --- | --- |
| Align on the median clock, not the node's own: ±5 ms | 190 / 204 | 189 / 201 |
| The same, ±40 ms | 207 / 236, 4 takeovers | 189 / 200, none |
| With 1% loss, another region's missing batch ends the schedule only if certificates stop | p99 320 | 310; no takeover in either, so noise. The gain at full load is only reasoned. |
| With 1% loss, repeat each non-empty batch one tick later | 194 / 310 | 190 / 201 |
| Repeat only on links that showed a gap in the last 30 s | 190 / 201 | 190 / 202, and no extra bytes when healthy |
| Suspend after the first failure, not the second, and start 1 s into a term: receipts from ticks under equivocation | 7% | 74% |

- The first version had a healthy p99 of 505 ms and changed term without end. The proposer's header arrives after the broadcaster's equal one, was
  dropped as a copy, and so no longer counted as a keep-alive.
- I expected loss to be the worst case, since a tick needs 56 wide-area messages. With repetition it is the largest win. That comparison is unequal:
  the proposer path repeats nothing, and might gain as much from the same idea.
- The model's 199 ms is a median with a 50 ms tick. At 120 nodes the tick's length is most of what remains above the 180 ms floor.

## Safety

- **Simulator.** `simulate --fast-path --seeds 0..4000` passes, with the three attacks added to the random behaviors: 29,866 faults, and 689,732 published views of ticks.
  An earlier run failed one seed of 400 with a `validity` error. The oracle learns a node's boot records from its messages, and did not read batches; now it does.
- **Model check.** The model already covers the path: it lets any table of signed requests be proposed at any height to any node, and has no proposer.
  No rule in it changed, so it was not run again. It says nothing of liveness, which is all that the path affects.

## Missing from the prototype

- The fuzz targets do not generate its messages, and no attack floods with them or makes false accusations.
- Batches are not relayed around a cut link, so one cut link suspends a broadcaster. A late timer at the receiver does too, if the lag allowance does not cover it.
- It has no congestion control of its own: overload ends in a takeover. Empty batches flow on an idle cluster, 5,600 a second at 16 nodes.
- It was not run at 120 nodes with full load, or through an epoch change.
