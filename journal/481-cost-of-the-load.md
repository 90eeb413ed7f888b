# 481: What the load costs at Peak

**Problem.** At Peak with 16 nodes on 32 vCPUs, the harness takes 6.2 cores from the nodes, or 310 µs per request. The target for the client library is 60 µs without the certificate.
**It is not met: the library and its caller still need about 160 µs.** The changes here save 0.3 cores, nearly all in the proxy.

## Where it goes

Cores by thread, in a release build, with 1,000 clients, 300,000 prefixes and 2 relays. An experiment gave the clients their own threads, which separates the first three rows.

| Threads | Cores |
| --- | --- |
| Clients | 3.2 |
| Pairings: each header once per region | 0.5 |
| Relays and readers | 0.3 |
| TCP proxy; UDP proxy | 1.35; 0.5 |
| Dispatch; history | 0.13; 0.09 |

The clients' profile is flat. These shares are from 4 nodes and 200 clients at 20 requests/s each, on a loaded 8-core machine, without link-time optimization:

| Kernel | Signing | tokio, futures | Allocator, copies | Dispatcher and its maps | HTTP/2, gRPC | Proof | TLS | Other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 21% | 17% | 11% | 11% | 10% | 7% | 5% | 3% | 15% |

At these shares the kernel, the signature and the proof alone exceed 60 µs. A request causes 1.2 socket writes, 0.7 reads, 0.8 futex calls, 2 calls for the height file, and about 70 allocations.
The signing key is already expanded once.

## Options

Three runs each on 32 vCPUs. Medians, in cores; the host's steal varied from 0 to 20%, and raises every figure by up to a tenth.
Each run tried one change to the clients and one to the proxy, and the rows give the cores of the changed threads.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| 4 TCP proxy threads instead of 8 | 1.34 | 1.15 | Yes |
| Then: the proxy arms no timer for a deadline within its next sleep | 1.15 | 1.10 | Yes. With both, its median lateness rises from 0.37 to 0.40 ms, and its p99 stays at 4 ms. |
| The driver flushes only streams with requests | 12 allocations per request, at 4 streams | One per message | Yes. No gain of its own is measurable. |
| 2 UDP proxy threads instead of 4 | 0.51 | 0.36 | No: a flood can saturate two (140) |
| Each client stays on one of 8 single-threaded runtimes | 4.05 | 4.07 | No |
| The same, polling at most once per ms | 4.05 | 4.08 | No |
| The same with 4 threads | 4.05 | 3.58 | No: they are 70% busy, so the harness would limit a backlog's recovery |
| 8 tokio workers instead of 32 | 4.04 | 4.17 | No |
| Idle request streams are pinged every 16 s instead of 4 s | 4.08, and 1.81 in the nodes' API threads | 4.04, and 1.76 | No: a dead standby stream would stay 12 s longer |
| jemalloc with huge pages, in the harness only | 4.04 | 3.81 | No: attack scenarios run their nodes in the harness's program, which would then differ from the product |
| Signing with `ring`, in a loop on the loaded machine | 30 µs | 40 µs | No |

**Wrong guesses.** I expected thread wake-ups and moves between cores to be the clients' main cost. Removing them gained nothing, and only fewer, busier threads did. So the cost is probably
cache misses, since each client runs only every 25 ms. These machines have no hardware counters to confirm it. I also expected 1,500 pings per second to cost three times what they do.

## Not tried

| Idea | Estimated gain | Why not |
| --- | --- | --- |
| Delay the clients' traffic in their own process, without the TCP proxy | 0.7 | A second implementation of delays and cuts, and a test hook in the library |
| One certificate cache for all regions | 0.4 | The aggregates of most regions would go unverified |
| Sign the trace before it starts | 0.5 | Versions would not come from the client |
| Request streams directly on `h2` | 0.3 | Our own gRPC framing, keepalive and flow control |
