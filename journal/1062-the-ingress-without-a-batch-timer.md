# The ingress without a batch timer

**Problem.** A request waited for the API thread's poll (4 ms) and then for the next batch of verifications (10 ms). The two timers were not aligned, and a receipt waited for the poll again.
The targets at Peak with 16 nodes are a p99 of 255 ms, 0.5 cores per node, and 40 µs per request at the ingress. **All three are still missed.**

## Changes

| Change | Reason |
| --- | --- |
| The requests of one poll form one batch, and nothing else delays them. A backlog is verified in batches of 1,024 instead of 128. | The second timer bought only larger batches |
| A token bucket limits the polls to 250 per second | A node with little load no longer sleeps at all |
| A view's receipts interrupt the wait | They arrive together, so that is one wake-up per view |
| Messages are encoded and decoded without tonic's stream state, a message of one frame is copied once, and a lone response gets no 16 KiB buffer | The allocator was a sixth of the API thread |
| The trie paths of a batch's lookups and proofs are prefetched together | Each request waited for its cache misses alone |

`strace` shows one `recvfrom` and one `writev` per request, before and after, so system calls offer nothing more. The last two rows were not measured alone.

## At Peak

16 nodes, 1,000 clients and 2 million prefixes on 32 vCPUs of an AMD EPYC **without AVX-512**, at 0.1 to 0.6% steal. Three alternating runs of 10 s on new seeds, none with a failure or a violation.
The new build also has a new client failover, with nine streams, and every other change up to `0bc5516`. CPU is in thousandths of a core per node.

| Build | p50 ms | p99 ms | Node | `verify` | `protocol` | `api` | `admission` | `mesh` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `a757eb7` | 272, 273, 271 | 334, 311, 310 | 1,068 to 1,095 | 581 to 589 | 225 to 231 | 70 to 73 | 61 to 62 | 58 to 61 |
| New; the first run was profiled | 284, 270, 268 | 405, 417, 410 | 1,136 to 1,159 | 584 to 587 | 241 to 244 | 84 to 89 | 86 to 90 | 65 to 67 |
| New, with 0.4 times the tick; one run | 316 | 469 | 1,191 | 543 | 326 | 81 | 81 | 67 |

**The change costs more than we expected, and its gain is small.** The ingress takes 145 µs per request instead of 115, since `admission` has 600 context switches per second instead of 170, and smaller batches.
The median fell by 3 ms. With the protocol thread's additional events, a node needs about 0.055 cores more.

**The p99 is 100 ms worse, and these runs do not isolate the cause.** The slowest 1% spent 47 ms between client and admission, and 58 ms on the way back. That suggests clients that use an ingress in another region,
and not the ingress itself. A run with the old failover against the new nodes would decide it.

**What stands in the way.** Without IFMA, Ed25519 is 45% of a node and BLS 10%, and the machine is 23% idle, so a shorter tick only adds latency. No run at Peak has been made on an idle machine with IFMA. By the unit costs
of entry 1060, `verify` would fall by half or more there. The profile of `api` is flat: 40% is the kernel, and no other function has 4%. Each of 1,000 connections has four tasks, whose state is no longer in a cache.

## The highest rate

8 nodes and 300,000 prefixes on the same machine, one run each, without retries. The target of 150,000 requests/s with a p99 under 500 ms is missed.

| Offered per second | Clients | API threads | Committed | p99 ms | Cores per node |
| --- | --- | --- | --- | --- | --- |
| 60,000 | 1,000 | 1 | 99.4% | 2,845 | 1.62 |
| 60,000 | 1,000 | 3 | 84% | 3,185 | 1.51 |
| 120,000 | 8 | 1 | 66%, and 887 updates failed | 7,594 | 1.51 |

We expected the single API thread to be the limit, and more threads made it worse. No thread was saturated on average, so the next step is to find what bounds the busiest region's ingress and the proposer's window.

## The server against h2

| Mismatch | Fix |
| --- | --- |
| After a stall, h2 read the whole backlog before any call ran, and closed the connection for holding too many small frames | A connection yields after reading 64 KiB, and a call's reader takes all of that at once. Padding would have helped only our own clients. |
| A call's window equalled the connection's, so one unread call blocked the others | The connection's is twice as large |
| hyper's limit on unsent data is not a hard one, so a stalled subscription held about 160 KB in HTTP/2 | It builds a frame only while under 16 KiB is unsent, so it holds at most 64 KB. Charging the response budget instead would evict healthy subscribers at each large delta. |

Each has a test. Those of the first two fail with their fix reverted.
