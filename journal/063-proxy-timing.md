# The proxy's timing and CPU cost

**Problem.** Every latency figure passes through the proxy several times, so its error must stay well under 1 ms, at up to several hundred thousand
datagrams/s. It also competes with the nodes for cores. tokio's timer has 1 ms resolution, which equals the whole one-way delay inside a region, so it
was ruled out without a measurement.

**Method.** `cargo run -p curlew-testnet --example proxy_benchmark -- udp RATE [SEGMENTS]`: 120 plain sockets, random pairs, 1,200-byte datagrams, 2 s.
The error is the kernel's receive timestamp at the destination minus the due time computed by the sender, so it does not rely on the proxy's own counters.
Dev profile, a shared 8-core VM at load average 1.1 to 1.6, one run per row. Cores are the proxy threads' CPU time divided by the 2 s of sending.

The first design had one thread per destination region, epoll with a timerfd, at most one iteration per 200 µs, `recvmmsg`, kernel receive timestamps,
and GSO packets passed through whole. Each other row changes what its name says.

| Variant | Datagrams/s | Error p50 µs | p99 µs | Cores |
| --- | --- | --- | --- | --- |
| First design (8 threads, 200 µs) | 10,000 | 80 | 292 | 1.0 |
| | 100,000 | 120 | 785 | 2.4 |
| | 300,000 | 111 | 3,999 | 4.2 |
| | 300,000 in GSO packets of 10 | 124 | 492 | 2.2 |
| No minimum interval | 100,000 | 54 | 1,448 | 3.7 |
| 1,000 µs interval | 100,000 | 457 | 963 | 1.3 |
| No kernel timestamps | 100,000 | 294 | 1,178 | 2.4 |
| No GRO | 300,000 in GSO packets of 10 | 184 | 1,745 | 3.9 |
| 2 threads | 10,000 | 123 | 301 | 0.5 |
| | 100,000 | 64 | 259 | 1.4 |
| | 300,000 | 236,031 | 446,719 | saturated |
| 4 threads | 10,000 | 103 | 320 | 0.8 |
| | 100,000 | 99 | 510 | 1.8 |
| | 300,000 | 47 | 726 | 3.6 |
| **4 threads, 400 µs** | 10,000 | 220 | 519 | 0.5 |
| | 100,000 | 169 | 417 | 1.4 |
| | 300,000 | 72 | 443 | 3.3 |
| | 300,000 in GSO packets of 10 | 198 | 507 | 1.3 |

No run lost a datagram. With the last variant, a byte on one of 4,000 open TCP connections is late by 164 µs at p50 and 270 µs at p99.

**Wrong guesses.** I expected the cost to follow the datagram count. At low rates it follows wake-ups: 10,000 datagrams/s cost 100 µs each, against 9 µs
each at saturation. I also expected more threads and more frequent wake-ups to be more exact. Both made p99 worse, probably because the threads then wait
for a core.

**Choice.** One UDP thread per two cores, at most one per region, and a 400 µs interval. The delay starts at the kernel's receive timestamp, so time in the
socket buffer adds no error. Nothing is delivered early: a measured latency is too high by about 0.2 ms per hop, never too low. `sendmmsg` was not built,
since packets that are due together leave from different sockets. The proxy reports its own lateness and overload drops, because the 2-thread row shows that
a saturated proxy loses nothing and just looks like a slow network.
