# Failover on nine streams

**Problem.** At 120 nodes, 1,000 clients opened 100,873 connections in one second after 12 s without a quorum, because a request without an answer went to every node. The failover had 19 rules,
five health states, and a second selector for reads. Its hedges had no budget, so a slow cluster got up to twice its load.

**Method.** The old dispatcher's tests against modeled nodes stayed as the yardstick: 240 seeds, 16 and 120 nodes, 13 attacks by 39 nodes. We added a node that forwards nothing, and sends the receipt once
a hedge has got the request decided. Then the simulator, and real processes.

## Decisions

| Rule | Why, or what failed without it |
| --- | --- |
| A stream is a slot that moves between nodes, and its history stays | With history per node, each of a faulty region's 15 nodes gets a fresh chance |
| A probe is the request's only transmission | A node that forwards nothing answers every copy in time |
| A failing stream gets copies first | With exclusive probes only, silent nodes kept the p99 at 761 ms in all 200 seeds of 20 requests/s, against 405 |
| The probe interval grows fourfold, and a second proven delay holds a stream down for 30 s | With doubling and without copies, 13 of 14 attacks had a p99 above 405 ms from 10 s on. Now two have. |
| A first delay is never held down | We first held down every stream that had not been the best for 3 s. Equal nodes take turns, so none had, and a healed region stayed unused. |
| Another region never ranks as timely | By reasoning only: an idle stream's average freezes at its last peak, so noise alone would move clients abroad |
| While the best stream is late, new requests probe other regions | The censoring node above is never overtaken by a hedge. Without this after a late refusal too, a chain of such nodes took 1,937 ms, against 1,509. |
| Only timely receipts refill the budget | Otherwise a cluster at 900 ms got a tenth more load for good |
| Two free copies per second, for the four oldest requests | We first allowed a free hedge per timeout. At 4 requests/s per client that doubled the load: `collude` at 8 nodes failed 234 updates, against none. One per second for the oldest was too few for clients of 0.5 requests/s behind a faulty proposer: windows of up to 2,664 ms, against 1,918. |
| A window after `overloaded` ends after 0.5 to 1 s without a refusal | Doubling from one request took 2.5 s, and 500 requests/s timed out behind it |
| Nine streams, two of them at home | We first had ten, with three at home. A testnet's proxy needs two descriptors for each, and 1,000 clients exceeded its limit of 20,000. |
| `overloaded` needs a node that has advanced since the submission | We first took two receipts at rising heights as proof of a quorum. On a starved host they arrived after a cut, and four requests violated P4. |
| A closed remote stream reconnects every 8 s | Beside a dead region, 1,000 clients made 1,800 attempts per second |
| Failing streams are probed whenever requests wait | Tied to an outage, one node that answers `overloaded` hid the heal |
| A request ends 2 s after its submission, not at the first `unavailable` | One refusal may be a faulty node's, and a shorter outage should fail no write |
| A denial by all working streams goes to a quorum, outside the streams | Nine streams cannot hold f + 1 nodes above 27 nodes, and a full table must keep its exit code |

## Results

The simulator, with 1,000 clients, an outage of 5 s and one seed. A window is the worst region's p99 in 10 s, from the heal on where there is one. The rows at 16 nodes ran the first version of these rules,
and those at 120 nodes a later one, both with ten streams. The old client ran in `a757eb7`.

| Scenario | Window in ms: old; new | Connections per client in the busiest 2 s, per second: old; new |
| --- | --- | --- |
| 120 nodes, 2,000/s: `partition-half` | 1,446; **788** | 26.7; **1.4** |
| The same: `kill-busy-region`; `mixed` by 39 nodes | New only: 376; 1,282 | 1.4 |
| 16 nodes, 20,000/s: `partition-half` | 2,680; **1,870** | 4.5; 1.7 |
| The same: `kill-all`, while clients retry | 6,904; **1,876** | 9.1; 1.9 |
| The same: `kill-busy-region` | 376; 346 | 1.0; 1.9 |
| The same: `pause-proposer`; `mixed` | 810; 796. 910; 936. | |
| The same: `overload` | 2,990; **4,420**, and 1,160; 8,654 failed updates | |

In `overload`, late receipts overtook each other and moved requests. A margin for late receipts and fewer free hedges gave 3,578 ms and 3,276 failed updates. Since then a late receipt no longer counts against a stream that is itself committing: `collude` at 8 nodes went from 7 failed updates to 2, where the old client had none. Without any probes beside such a stream it had none too, but `half-cores` and `partition-half` with retries then took 2,044 and 2,014 ms. So those probes stay, one per 400 ms. We did not repeat `overload`.
The runs on real processes had a host with a load average of 140 to 430, on which neither client kept any limit. In `partition-half` the busiest sample had 2.1 connections per client, against 8.5 for the old one, which ran out of descriptors.

## What it costs

- **The code is no smaller,** which was an aim. The failover and the selectors had 1,850 lines, and have about as many, with slow links and epochs. Flow control, denials and the choice of the error are most of it.
- A client that reaches one node only finds it in up to 15 s at 16 nodes, and 3 minutes at 120. The search of all nodes took 2 s.
- Some tests of the old dispatcher have other limits:

| Test | Before | Now |
| --- | --- | --- |
| `bound_delay_by_faulty_home_region` | 1,500 ms, and a later p99 of 405, for 13 attacks | The same for nine, and the new one. Three take up to 1,700 ms, and one keeps a p99 of 670: expected failures hold the old limits. |
| `commit_through_any_single_working_node` | Passed | An expected failure |
| `find_working_node_before_short_deadline`, `report_unavailable_after_trying_each_node_once`, `…_all_regions` | Any node | Any region, since no request goes to all nodes |
| `connect_to_each_refusing_node_once_per_outage` | One connection per node | `try_every_node_during_long_outage`. Every run asserts nine streams and 500 ms between reconnections. |
| `find_node_that_starts_to_work_during_outage` | 6 s | 15 s, at two connections per second |
| `report_unavailable_without_quorum_and_commit_soon_after_heal`, with killed nodes | A commit within 1 s, at home within 2 s | 1.5 and 3.5 s, for the same reason |
| That test and `leave_failed_home_region_and_return_after_heal` | A silent node never answers its old requests | It answers them at the heal, as a paused or cut-off one does. One that does not returns only after its stream's timeout, which no test bounds. |
| `add_little_load_…`; `limit_retries_under_overload_and_outage` | 572; 3,072 extra transmissions | 1,107, the budget, with 821 measured; 3,572 |
| The simulator's `open_no_connections_for_late_receipts` | Required that half of the requests are hedged | Requires a p99 above 500 ms and 1,000 hedges |
| The two tests of a driver per epoch | | `keep_streams_across_epoch_change` |
