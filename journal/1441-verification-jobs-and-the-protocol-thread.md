# Verification jobs, and the protocol thread's cost per request

**Problem.** Entry 1260 left two gains out because they tipped simulator tests, and found that `MAX_PROPOSAL_COST` capped 120 nodes at 48,500 requests/s. The method on one machine is that of entry 1440.

## The size of a job

| Sent ahead | p50; p99 ms, at 4.7% steal | At 0.6% | `verify`, cores of 16 nodes |
| --- | --- | --- | --- |
| **16 KiB** | 263; 300 | 260; 291 | 6.9 to 7.0 |
| 32 KiB | 266; 302 | 264; 296 | 6.4 |
| 64 KiB | 274; 312 | 270; 302 | 5.8 to 5.9 |

**Wrong guess: that on a full machine any saved cycle lowers the latency.** What is not sent ahead is verified between the proposal and the vote, and that costs more than the shorter run queue gains. So 16 KiB stays.
Instead, a batch that no proposal names yet waits while a job runs, so jobs grow only on a host that is behind. At Peak on this machine, that shows no gain.

A lane's batch has about seven requests at 120 nodes, and each had its own job: 2,640 per second. After a small job, the next now waits a third of the lane interval, which makes about 100. By the unit costs, a signature then takes 15 µs instead of 22.
That was not measured on real nodes.

**The tipped tests were not the changes' fault.** They run one seed of a chaotic scenario, and their parent fails others:

| Simulated | `2451e65` | Without the cache of requests | Also 32 KiB | Also merged lane jobs and faster forwards |
| --- | --- | --- | --- | --- |
| `collude` at the scaled peak: seeds of 8 with a failed update | 2 | 3 | 2 | 5 |
| Its median window, ms | 4,100 | 4,100 | 4,100 | 4,300 |
| `lone-collude`: seeds of 5 above 2 s | 1 | | | 2 |

The cause was the windows and timeouts under collusion, which have since been replaced. The cache is deleted (`19198f8`), for the 0.2 cores of entry 1260.

## The protocol thread

| Change | Evidence | Own gain |
| --- | --- | --- |
| A lane's report visits only its new positions, instead of two million entries per second | The simulator's own profile, with 120 active lanes | Those functions fell from 15,900 to 9,400 samples. Its cache misses exaggerate both. |
| The lookups of a lane's batch are prefetched | 26% of the thread in an overloaded cluster | Not measured |
| A search in the chain's tables replaces the map of recently proposed ids | About 0.5 µs per request at every node | Not measured alone |
| The tracker is a ring instead of a B-tree, and a submitted request is looked up once | 3.1 µs per request at the proposer of four nodes | 2.3 µs, in one run each on a loaded machine |
| The table's pool collects empty slabs at most twice per second | 5% of the thread at 400,000 updates/s | Not measured alone |
| The `receipts` thread sleeps without yielding first | 12% of that thread | Not measured alone |

Without pairings, the proposer's thread took 9.0 µs per request before the tracker's change and the throttle's cheaper lookup, and 6.6 after both. The join is 2.0 to 2.4 of that.

## The mesh

One mesh with 119 real peers on loopback, which exchange 1,983 messages of 300 bytes per second in each direction, as 120 active lanes' reports would at half their interval. Release build, on a loaded machine.

| Cores | µs per message sent and received | Wake-ups/s | Datagrams per message, sent; received | In the kernel |
| --- | --- | --- | --- | --- |
| 0.17 | 88 | 994 | 1.86; 1.60 | 60%, and 42% in `sendmsg` |

A message takes 1.9 `sendmsg` calls and half a wake-up. Over half of `sendmsg` is waking the receiver, which loopback charges to the sender. No function outside the kernel has over 2.1%. The other datagrams acknowledge, and are fewer on a
path that allows the full delay of 60 ms. **We found nothing to remove: only fewer messages help.** Verifying lanes' headers in batches would save at most 0.06 cores, and half of that once delayed lanes stretch their interval, so it was not built.

The ingress is as flat. Of its 120 µs per request at Peak, the kernel takes about 33 and the signature about 32, in batches of ten. **The target of 40 is missed,** and with one connection per operator it is below those two.

## The highest rates

A proposal's limit now counts a request as three updates instead of ten, which allows 208,000 requests/s at 120 nodes. We first counted it as one. A full proposal then took the simulated proposer 68 ms, and its standby took over.

Single runs of 8 to 10 s, with one client per region, at 0.1 to 0.7% steal. The first row of each load is of `d9f0819`, with a profiler, and the others are of `1e2ed45`.

| Offered per second | Committed | p50; p99 ms | Nodes; clients and proxy, cores |
| --- | --- | --- | --- |
| 8 nodes, 300,000 prefixes, one update per request: 70,000 | All | 274; 383 | 17.0; 7.2 |
| 90,000 | All | 352; 660 | 18.4; 7.8 |
| 110,000 | 2,092 failed | 888; 9,265 | 16.5; 10.6 |
| The same on 4 nodes: 150,000 | All for two seconds, with a p99 of 613 ms. Then 200,911 failed. | | 9.6; 11.5 |
| 16 nodes, 2 million prefixes, requests of 1,000: 400,000 | All | 430; 575 | 19.6; 5.3 |
| 550,000 | All, but the backlog grows | 684; 3,279 | 22.8; 6.4 |

**Both targets are missed.** Once requests are late, the clients take more cores and the nodes fewer, which we did not profile.

In requests of 1,000, the join is two thirds of the protocol thread, and a second thread adds half as much again. Hashing is a third of it, the descent's cache misses a quarter, and encoding and sorting a fifth. Alone it takes
1.25 µs per update, against the roofline of 1.1 in entry 011. So 1 million updates/s need 20 idle cores for the joins of 16 nodes.

**120 simulated nodes with eight cores each pass the old cap, but not by much.** From idle, they decide 60,000 requests/s at a median of 520 ms, and at most 73,000 of 80,000. With the join's cost lowered to 4.7 µs per request,
they decide at most 76,000 of 150,000. The busiest host then averages 92,000 datagrams per second, at 9 µs each on one mesh thread. We infer that it is an aggregator, which sends each batch to 14 nodes:
150,000 requests/s would be 1.85 Gbit/s from that thread. The next step is to spread a region's batches over several aggregators.

**A late certificate makes itself later.** It lengthens the tick to up to 100 ms, and the larger joins then keep the certificates late. Simulated with one seed, p50; p99 in ms of the fourth second:

| Longest tick | 16 nodes, 80,000 requests/s | 120 nodes, 60,000 |
| --- | --- | --- |
| **100 ms** | 434; 500 | 508; 946 |
| The time of 2,400 requests (`eff0814`) | 444; 512 | 496; 706 |
| The time of 1,000 requests, which is about the shortest tick | 366; 436 | 364; 428 |

Only the last row helps. It would also halve the longest tick at Peak, and spend more pairings while a backlog drains. We have not tested that on starved hosts at full size, so neither is in the product.
