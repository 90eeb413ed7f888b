# 262: The new protocol collapsed on 24 machines

**Problem.** After the simulator and 16 real nodes had passed, the first run of 120 nodes at Peak on 24 machines failed 497,557 of a million updates. It collapsed in its
first seconds, before any fault. The emulated network costs each host a single thread, which saturates at about 50,000 datagrams per second. That is a weak network, and
it exposed four places where a delay still created work.

Each row is one run at Peak with 1,000 clients, a development build and, after the first, 100,000 prefixes. The client hosts lost 5 to 14% of their time to other tenants.
A healthy node needs 2.4 MB/s.

| Code | Fault | Median MB/s received | p99 ms | Failed |
| --- | --- | --- | --- | --- |
| `639142f` | None | About 9; one proposer sent 95 | None | 91,358 of 200,776 |
| Batches to one aggregator per region; a forward per 15 ms | None | 9.5 | 8,040 | 1 |
| The same with announcements and subscribers almost off, as a diagnosis | None | 3.6 | 506 | 0 |
| Tick and forwards at 30 ms, announcements after 5.5 Δ, one subscriber | Proposer's region killed | 2.8 | 964 | 0 |
| The same with 5 Δ and subscribers that double per round trip | 39 `slow` | 9.3 | 9,380 | 1,444 |
| Sparse announcements while a new term has a backlog | 39 `slow` | 20.2; the proposer sent 196 | 2,396, and still 2,000 after 10 s | 0 |
| One subscriber per region, replaced instead of added | 39 `slow` | 6.7 | 2,325, and 490 after 7 s | 0 |

1. Three aggregators per region tripled the proposer's traffic at the start of a term, when it has a backlog. Only the votes need three.
2. A request that was 350 ms old caused 119 messages, and healthy p99 was above that. The threshold now includes one slot, so it grows with the cluster.
3. After a faulty proposer, its honest successors inherited a backlog, looked like censors, and got twice the traffic. Seven terms failed in a row.
4. Nodes that were late from congestion subscribed to the proposer, and each passed everything on to 14 peers.

**Costs.** The longer tick and the forward interval add up to 45 ms at 120 nodes. A second faulty proposer that commits only announced requests gets 6 s. We found no signal
that tells an ingress an overloaded honest proposer from a slow faulty one. A reader of the change noted that the subscription's hold has no cap, and that a crashed
subscriber stays until another node replaces it.

**Still missed.** `slow` on the proposer and the whole busiest region gives that region 2.7 s. From the design, the client's failover and the change of proposer add up; the other
regions stayed under 2 s over the run. Not tried: forwarding through the region's aggregator, announcements by id, and path MTU discovery.

**Tests.** `announce_to_each_node_alone` now paces its rounds by the slot length, since receivers ignored the excess at the old pace. The filter of
`admit_quiet_operator_while_another_holds_twice_the_limit` also drops offers, through which commits had gone on. A second reader judged both sound, once the first had
its deadline of 1.3 s back, and also the checker's rule of entry 341.

**Two lost runs.** The nodes did not return after the first two power losses. The copied testnet directory had not been synced, and then the harness's own attack file had not.

**Lesson.** Run the full size first. An hour of tuning at 16 nodes could not show costs that grow with the size of a region.

**The final run still collapsed.** With 39 `mixed` nodes, a region cut and a power loss, there was no violation and no lost receipt, but 87,903 updates failed and the term
changed 20 times. Flooders shared hosts with honest nodes; we did not separate that from a fault of the rules. On one host, 16 nodes with 1,000 clients also missed
`withhold`, `slow` and `mixed`, with 11,000 to 21,000 connection errors at the proxy. With one client per region, `withhold` had a p99 of 0.9 to 1.6 s. So the clients' reconnections are
the next suspect. `slow` had a window of 1,991 ms before the changes above, on a quieter host, so they may have cost something at 16 nodes.
