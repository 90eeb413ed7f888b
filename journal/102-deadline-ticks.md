# Spending the tick on the requests that set p99

**Problem.** From the best proposer region, the network alone takes 151 to 225 ms, depending on the client's region. One region has 225 ms and three have 210.
A fixed tick adds its whole length to p99, and a shorter one costs every node more signatures and fsyncs.

**Change.** Each request gets a deadline that is later by as much as its region's path is shorter than the longest. A controller adds a common delay, so that the mean interval is still one tick.
The paths come from the measured round trips that placement already uses.

At 120 nodes and 2,000 updates/s, p99 fell from 286 to 254 ms, and p50 from 242 to 239. That build also had entry 100's changes, including the fixed ingress.
At 16 nodes with the distant region as the busy one, its requests waited at most 4.9 ms at p99, and all requests 14.4 ms.

## Where the rest goes

A temporary build logged each stage. Medians in ms above the network's delay, at 20,000 updates/s and 2 million prefixes, with the distant region as the busy one:

| Stage | 16 nodes | 120 nodes, one shared disk | 120 nodes, data in memory |
| --- | --- | --- | --- |
| Client to proposer | 3.1 | 6.9 | 2.6 |
| Wait for the tick | 3.2 | 18.8 | 16.8 |
| Proposer's join | 1.1 | 1.6 | 1.3 |
| Proposal to certificate at the aggregator | 11.3 | 33.9 | 12.6 |
| Of that: last signature to the region's partial certificate | 3.9 | 19.9 | 3.6 |
| Certificate to the ingress's reply | 1.8 | 10.3 | 3.7 |
| Receipt to the client, and its verification | 5.8 | 7.3 | 5.0 |
| Whole request | 28.9 | 86.5 | 43.6 |

**Entry 009 was wrong to acquit fsync.** With the cheaper trie, the same binary used 18.9 cores on the shared virtual disk, and 14.8 with its data in memory. 120 nodes make about 4,400 commits per second on one device.
The mount option `lazytime` gained nothing (p99 341 against 312 ms). No published figure uses either.

The profile of the disk run, in percent of 32 vCPUs: protocol threads 37 (by symbols, about 14 for the trie, 10 for BLS and 3 for Ed25519), QUIC 12, log 5, harness and proxy 10, idle 32.
A proposal reaches 15 to 30 nodes in the same millisecond, so they queue for cores although a third of the machine is idle.

## Tick length

Alternating runs at full load, the same three seeds:

| Mean tick | p99 ms | Node cores |
| --- | --- | --- |
| 34 ms (`1ef0198`) | 369, 284, 285 | 17.3, 18.0, 18.1 |
| **45 ms** | 295, 291, 293 | 15.5, 16.1, 14.7 |

The shorter tick wins by 8 ms while the machine is quiet, and lost by 73 ms in the run in which its host was busy. We chose the slack. With a machine per node, the shorter one should win.

Not measured separately: no pings between heartbeats, merged timer wake-ups, and verifying unawaited certificates every 250 instead of 150 ms.
