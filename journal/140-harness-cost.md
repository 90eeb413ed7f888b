# What the harness costs

**Problem.** At full load on 32 vCPUs, the process with the clients, relays and proxy used 2.9 to 3.5 cores, which compete with the nodes. A profile put 1.75 cores in clients and
relays, and 1.4 in the 8 UDP threads. Nine tenths of the latter were in the kernel. A trace of one receipt showed 2.5 ms for the pairing and the proof, and 1.1 ms after them.

| Change | Reason |
| --- | --- |
| A receipt's proof is verified once | It was verified again to learn the versions that superseded an update, which skewed prefixes make common |
| The proof is verified during the pairing check | Each takes about 1 ms. Nothing is used until both have passed. |
| A connector's clients and followers share one certificate cache | A region's writer, reader and relay each verified the same certificates |
| The restarting reader keeps the parsed cluster file | It parsed 1,000 operators five times a second |
| 4 UDP and 2 TCP proxy threads instead of 8 and 8 | Cost follows wake-ups (063). Two UDP threads saturated in 063, which a flood could reach. |

One cache for all regions would save more pairings. We rejected it, because a distant client's latency would then omit a check that a real client makes.

**The CPU gain is within the noise.** Two full-load runs afterward used 3.17 and 3.19 cores. The nodes had changed too, so this is no clean comparison. We then undid
single changes in one binary, with 8 nodes and 200 requests/s on the shared 8-core machine, one run each at a load average near 9:

| Undone | Harness cores |
| --- | --- |
| Nothing | 1.70 |
| Fewer UDP threads | 1.64 |
| Fewer TCP threads | 1.74 |
| The parsed cluster file | 1.74 |
| The shared cache | No result: other load starved the run, as it did ten earlier ones |

We had guessed that repeated verification and the proxy's own wake-ups were the cost, and no run confirms it. The largest symbol of the UDP threads is the release of a kernel lock, probably from waking the
receiving node. The latency gain of the first two changes was not measured by itself.

**At high rates** the harness used 8.2 cores with one signature per update, and 9 to 10 at 300,000 to 400,000 updates/s. Each of its 8 relays joins every update, as a node does, so those
two benchmarks now run one. Requests are also dispatched at most every 500 µs instead of one by one, and that wait counts as latency. Neither change has been measured on 32 cores.

**Ports.** Reserving a block bound and closed 2,000 sockets, and a start without `--base-port` took about 40 s on some machines. Here 1,000 binds take 10 to 24 ms, so we could not reproduce
it. The testnet now reads the kernel's socket tables, and tries to bind only the ports listed there.
