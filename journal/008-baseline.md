# The baseline

**Commit `530912030fbe`** is the first that runs the main job from start to finish at 120 nodes. Later versions are measured against it.

All runs: one 32-vCPU AMD EPYC virtual machine, release build, real processes behind the proxy, 8 edge relays, requests of 100, `scripts/scenario healthy`.
No run had a violation. The ranges are three 15 s runs on new seeds.

| Nodes, prefixes, updates/s | Commit p50 ms | Commit p99 ms | Edge p99 ms | Node cores | Largest RSS MiB |
| --- | --- | --- | --- | --- | --- |
| 120, 100,000, 2,000 | 225 to 240 | 267.8, 270.6, 271.9 | 375 to 419 | 11.2 to 11.6 | 39 to 53 |
| 16, 2 million, 20,000 | 238 to 256 | 283.4, 291.8, 296.7 | 456 to 484 | 11.1 to 11.9 | 161 to 162 |
| 120, 2 million, 20,000 (one 20 s run) | infinite: 359,400 of 411,700 updates failed | infinite | 10,945 | 27.0 | 345 |

The import, receipt, partition and restart checks were run on the commits just after this one, which added their tests (066).

**What we had wrong.** The unit costs that we planned with gave about 20 cores at full load, and little at a tenth of it. The baseline used 11 to 13 cores at a tenth.
A profile of that run showed 6.8 cores in the protocol threads, of which about half was BLS, and 4.7 in the QUIC threads. Each of 120 processes wakes with cold
caches, and a datagram cost about 70 µs between sender and receiver. Messages, which the plan counted as "2 to 4 cores", were as large a cost as the table. Entry 009 follows from that.
