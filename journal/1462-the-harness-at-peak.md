# What the harness's 6.4 cores do

**Problem.** At Peak on one machine, the harness takes 6.4 of 32 vCPUs from the nodes. A request costs its client 227 µs, and the aim is 60. **It is still missed, and nothing here was adopted.**

16 nodes, 1,000 clients, 8 relays and 300,000 prefixes on an AMD EPYC without AVX-512, at `1ca1ce89`. The TCP proxy takes 1.0 cores, the UDP proxy 0.54, dispatch 0.14, the checker 0.10, and the clients with the relays 4.6:

| Kernel | Tables and proofs | Allocator, copies | tokio | Pairings | Dispatcher | HTTP/2, gRPC | Signing | TLS | Other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 27% | 11% | 10% | 10% | 9% | 9% | 7% | 6% | 3% | 8% |

A third of the kernel's share is wake-ups. No other function has 4%. Signing is 14 µs, so a request's other work is fifteen times that.

One run each. Steal raises every figure.

| Variant | Harness, cores | Clients and relays | p99 ms | Steal |
| --- | --- | --- | --- | --- |
| As it is | 6.46 | 4.63 | 289 | 1.7% |
| 6 worker threads instead of 32 | 6.46 | 4.61 | 287 | 2.3% |
| The same, and a thread sleeps 0.5 ms before it parks | 6.30 | 4.48 | 294 | 3.1% |
| Idle streams are pinged every 16 s instead of 4 | 6.28 | 4.47 | 302 | 10% |
| Huge pages for `malloc` | 6.33 | 4.52 | 288 | 2.8% |
| The same in the nodes too, which took 15.3 cores against 15.1 | 6.34 | 4.52 | 304 | 5.3% |
| mimalloc | 6.44 | 4.59 | 302 | 11% |
| mimalloc with huge pages, 6 threads and fewer pings | 6.15 | 4.44 | 285 | 2.1% |

**Wrong guesses:** that misses of the TLB, or wake-ups of idle threads, are the cost. All changes together save 0.3 cores, which does not show in the p99. The kernel's share alone is the aim:
a client with 20 requests per second cannot share a write, a read or the four calls for its height file among requests.

**One change was kept.** In a stall, the dispatcher's sweep of late requests was a tenth of the clients' time, in hash lookups and cache misses. It now tests one bit mask per request. That was not measured again.

The switches and the script are in `982519d7`.
