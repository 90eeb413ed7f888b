# Full load on 32 shared cores

**Problem.** At 120 nodes, 2 million prefixes and 20,000 updates/s the baseline (008) did not slow down; it collapsed, with 14 term changes and 8.8 GB between regions in one short run.
Two things were wrong: the steady cost left no headroom, and every reaction to lateness added work.

## Steady cost

| Change | Reason |
| --- | --- |
| Stable links exchange a heartbeat every 5 s instead of every second, grouped by region | 14,280 heartbeats per second and their acknowledgments were about half of all datagrams |
| Only about one proposal per 100 ms goes directly to all nodes and is voted on directly; certificates go only to nodes with a waiting client | Five messages per node and proposal become about two |
| Tick of 34 ms instead of 15 ms at 120 nodes; unawaited certificates verified every 150 ms instead of 100 ms | Each tick costs every node a signature and an fsync |
| X25519 instead of P-384 in handshakes (039) | Failover handshakes showed in the profile |

These went in together, since one build and run took about five minutes, so **their separate gains are unknown**. Alternating runs of the baseline and `b110037`, three each:

| Load | Baseline p99 ms, cores | `b110037` p99 ms, cores |
| --- | --- | --- |
| 120 nodes, 2,000 updates/s | 268 to 272, 11.2 to 11.6 | 283 to 285, 6.7 to 7.1 |
| 16 nodes, 20,000 updates/s | 283 to 297, 11.1 to 11.9 | 268 to 278, 8.9 to 9.6 |

So we paid 13 ms of p99 at low load for 40% of the CPU. A 10 ms tick instead of 5 ms at 16 nodes later gave 6.9 to 7.6 cores with the same p99 (269 to 278 ms).

**Allocators**, one full-load run each. glibc: 23.6 cores, p99 807 ms, largest RSS 193 MiB. jemalloc with huge pages, preloaded into the same binary: 22.3 cores, 641 ms, 207 MiB.
mimalloc, on an earlier build: 220 to 233 MiB on average and 262 at most before it collapsed, with 8% of all CPU spent zeroing huge pages that it had just returned.
We kept glibc. Runs of one binary differ by more than jemalloc's gain, and tombstone collection relies on `malloc_trim`. Moving all disks to memory changed p99 from 395 to 379 ms at 500,000 prefixes,
so fsync is not the cause, which had been our first guess.

## The collapse

`b110037` survived full load on one machine, and we took that for a fix. On another it collapsed in three runs of three: 4 to 7 s of normal traffic at 8 MB/s, then 200 MB/s for good. The loop:

1. Queueing for the processor pushes latency past 500 ms.
2. Each client sends each request to 5 more nodes, and each of those escalates it to all 120. The escalation quota was sized for what a *proposer* can serve. It lets every node verify about 500 more requests per second.
3. The proposer sees late certificates and shrinks its window. At the minimum of 4,000 updates, a stretched tick carried about 7,500 updates/s, so a queue formed whatever the CPU did.
4. Escalated requests become overdue, the term changes, and every node joins the uncertified requests again.

| Attempt | Result |
| --- | --- |
| Extend all timeouts by 12 times the node's own timer lateness, which no peer controls | Not enough: it delays the storm without shrinking it |
| Recognize copies of recent requests by id instead of by 100 lookups | `find_record` had been 7.7% of all CPU in a collapsed run. Not enough. |
| A lagging node escalates at a 32nd of the rate; a client escalates at most 4,096 updates at once; minimum window 12,000 | No collapse in three runs, alternating with three collapses of `b110037` (4,500 to 66,400 failed updates) |

After the last row: p50 508 to 918 ms and p99 1,007 to 1,800 ms on that machine, and p99 738 ms twice on the other.

## Where the time goes now

A full-load profile, as a share of 32 vCPUs: protocol threads 56%, harness and proxy 10%, snapshots 7%, QUIC 6%, log 3%, relay serving 3%, idle 12%. By the symbols, about 10 cores of the protocol threads are the trie:
4.4 µs per update and node, in SHA-256, the allocator and the release of old versions. The run queue was 55 to 160 threads long. So the miss of the 260 ms target is mostly waiting for shared cores, at 0.19 core per node.

**Open question for several machines.** What is p99 at full load when each node has its own core, and with one signature per update? `replay` starts only local processes, so we could not ask it.
The leaderless fast path is not built.
