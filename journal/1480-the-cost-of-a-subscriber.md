# The cost of a subscriber

**Problem.** At full size, a host's three nodes spent 0.9 cores on their 1,002 subscribers, and the harness's subscribers took 1.4 more of its 8. Peak then lost half a second at p99, or collapsed ([1165](1165-failover-and-load-at-full-size.md)).

`edge_benchmark fan-out` had only raw subscriptions. It now has real followers with delivery reports, and prints their cores too.

## Where a send goes

At 30 views/s, a send of 8 KB costs the server 33 µs: 38% kernel, 11% h2, 7% tokio, 6% allocation, 8% TLS, and no function above 3%. The leaders are the first instructions that touch each of a connection's objects, so it is cache misses.
The subscribers' side is as flat, apart from 10% of copies into cold buffers of rustls, h2 and tonic.

Each variant ran beside the others, in the same program, three times at 30 views/s and twice at 8, at a load average of 55 to 80. The commits "Try variants of the subscribers' path behind environment variables" and the next have them.

| Variant | Server's cores at 30; 8 views/s | Subscribers' cores |
| --- | --- | --- |
| A call for each report | 0.39 to 0.42; 0.22 | 0.69 to 0.73; 0.46 |
| **Reports as messages of one call** | 0.36 to 0.38; 0.18 | 0.68; 0.41 to 0.42 |
| Also polling only the woken half of a connection | 0.36 to 0.38; 0.17 to 0.18 | The same |
| Two reader threads instead of four | 0.34 to 0.36 | The same |
| A read buffer below TLS, which reads 4 KB per system call | No gain, nor for 334 tables | No gain |
| Huge pages for the heap; a pause of 4 ms before each `epoll_wait` | No gain, in runs that lacked processors | No gain |
| No reports at all, in those runs | 0.32 to 0.34, against 0.31 to 0.36 | |

**Wrong guess:** that system calls and repeated polls mattered. They run with warm caches. So the code gained a tenth, and a fifth at a slow release rate, and the cores still follow the pacer ([1300](1300-a-log-of-encoded-deltas.md)).
A report's call ends after 10 s, since the server limits a call's duration and charges it for all its messages. The first report has its own call, because the relay waits for that one before it leaves its previous upstream.

## The harness

Relays do not run on the nodes' machines, so their processor time was an error of the measurement. `observe` now gives its subscribers the idle scheduling class. They verify what they did before, and on a full host they fall behind, which the report shows.

They also checked too little. After a gap in the deltas they skipped the table transfer, and counted as current at once. They now download the snapshot. One thread would need over 12 s for 334 of them, so a process has two. Four cost 13 to 21% more for deltas.

## At full size

120 nodes with 40,080 subscribers, on hosts with a median steal of 2%, in single runs. Other changes to the lanes were in the same build.

**Peak** had a p99 of 361 and 363 ms, against 365 without subscribers in entry 1165. Subscribers got a view after 9 ms, and 46 to 55 ms at p99. With a tick of 19 ms, `readers` took 0.39 to 0.46 cores.

**Under Bulk they fell behind,** all of them within 8 s, and only 8,676 were current 10 s after the rewrite. None lost its subscription or needed a transfer. The hosts' processors bound it:

| Per node | |
| --- | --- |
| The rewrite, for 334 subscribers | About 4 GB, beside 70 MB/s of Peak |
| Delivered during it; afterwards | 55 to 130 MB/s; at most 243 MB/s |
| The subscribers' cores during it; afterwards | 0.3 to 0.5; 0.6, which is 2.4 ns per byte |
| Idle time of the median host | 18% |

So a host needs about 30 s of processor time to receive the rewrite, and nearly as much to send it, beside three nodes that commit it. With relays on their own machines, a node needs 3.2 Gbit/s to keep them current.
On one shared machine, 334 subscribers of one node were all current again 1 to 2 s after a rewrite. A follower without a table no longer assembles deltas, which are megabytes when merged. That cut its copies from 23 to 16% of its time there, but its total by only 2%.
With that, on hosts with 7 to 14% steal, 98% of the subscribers were current 22 s after the rewrite.
