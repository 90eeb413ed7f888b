# 450: The real dispatcher in the simulator

**Problem.** The simulator passed rules that collapsed on real processes in two ways: 1,000 clients opened up to 1,500 connections per second once receipts were late, and
announcements cost honest proposers their terms. Its own load client had other failover rules, no connections and no processor, and its hosts had no limit on datagrams.

| Option | Result |
| --- | --- |
| Add connections to the simulator's own client | Reasoned only. A second client drifts again with each change of the first. |
| Run the whole client library on tokio's paused clock, over in-memory streams | Reasoned only. It needs real TLS and proofs for 20,000 requests/s, and has no processor time. |
| **Drive the library's sans-IO dispatcher over simulated streams** | Reproduces both collapses, and stays deterministic |

A region's clients share one machine. A poll takes all of a client's queued events, so a busy machine batches as the real driver does. A connection costs the client 2 ms:
1,500 per second doubled 4.5 cores, probes included. The node's 1 ms is a guess. A host handles its nodes' datagrams in one queue, and send queues wait while that is 40 ms long.

**Figures.** `simulate-load`, seed 1, one run each, with the same simulator on both sets of rules. Unless stated: 16 nodes of 2 cores, 20,000 requests/s and 1,000 clients.
p99 is the worst region's in the worst 10 s, and after an outage counts from 5 s after its end.

| Arguments | 0.2.0: p99 ms; failed; term changes; connections/s | Hedges and ingress deadlines |
| --- | --- | --- |
| `half-cores --client-cores 3 --duration-s 26 --fault-duration-s 10` | 6,582; 29,366; 8; 1,560 | 406; 0; 4; 15 |
| `slow --nodes 120 --host-nodes 5 --host-datagrams-per-s 50000 --rate 10000 --duration-s 8` | Infinite; 865; 5; 2,898 | 1,306; 0; 1; 0 |
| `successor-slow --duration-s 12 --fault-at-s 1` | 2,530; 0; 2; 1,437 | 1,726; 0; 2; 55 |
| `slow --duration-s 10 --fault-at-s 1` | 1,504; 0; 1; 1,309 | 912; 0; 1; 0 |
| `partition-flapping --duration-s 20 --fault-at-s 1 --fault-duration-s 11` | 6,362; 592; 8; 2,476 | 1,162; 0; 6; 319 |
| `kill-all --duration-s 14 --fault-at-s 1 --fault-duration-s 2` | Infinite; 14,946; 8; 2,964 | **7,110; 11,740**; 7; 1,242 |

A healthy cluster of 120 nodes has a p99 of 312 ms here, and had 315 to 334 ms on 24 machines. The first row's old rules recover 12 s after the cores return, so that collapse is long but not permanent.

The last row misses its requirement. The first commit comes 4 s after the restart, when 120,000 requests wait. Two cores decide at most 18,000 per second more than the load,
and a term change without a complaint, probably placement, costs one more second of that.

**Wrong guesses.**

- Slow client machines alone do not start the storm. With 1 core per region and idle nodes, clients opened at most 377 connections per second, and recovered. The nodes must be late too.
- The first host model charged traffic within a host, at both ends. The new rules then failed 5,684 updates in the second row, which was nearly reported as a protocol fault.
- Nodes were charged 128 µs per request, as measured with one request per message. That overstated hedges and gateways: the first row's old rules failed 191,398 updates and never recovered.
  Three quarters of it now belong to the message. That split is an estimate, and these two results show that sizes near the capacity depend on it.
- Clients first retried without a quorum, which replay does only on request. The flapping partition then showed 75,143 failed updates that no promise covers.
