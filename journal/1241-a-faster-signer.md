# A faster signer, and what a request still costs its client

**Problem.** A request of one update cost its client 84 µs with shared streams, and about 290 with its own (entry 1043). The aim is 60. Signing was the largest item: 24% and 13%.

| Library, in a loop over 1,000 keys on a busy Ice Lake Xeon | µs: minimum; median | With cold caches |
| --- | --- | --- |
| `ed25519-zebra` | 22.2; 25.3 | 23.2; 28.7 |
| **`aws-lc-rs`** | **9.6; 11.7** | **11.1; 13.2** |

Operator keys now sign with `aws-lc-rs`, which nodes already linked. Ed25519 is deterministic, so a test compares its bytes with zebra's. Verification is unchanged. The cost is a C library in every client build, the Python one included.

**The aim is still missed.** `write_benchmark` on 4 nodes and 32 AMD EPYC vCPUs without AVX-512, at 0.2% steal, in one run each:

| Load | µs per receipt | Of that, in the kernel | Context switches |
| --- | --- | --- | --- |
| One client, 10,000 requests/s | 78 | 20 | 0.58 |
| 200 clients with their own streams, 20 requests/s each | 227 | 72 | 1.47 |

**What stands in the way.** With own streams, each request is a write, a read, a wake-up on cold caches and four calls for the height file. The kernel alone exceeds the aim.
Before this change, the shared client's profile on a busy machine was: signing 24%, the kernel 22%, certificates, tokio, the dispatcher and the allocator 7% each, the proof and the gRPC stack 5% each, copies 4%.
No function outside the first two has 2%. Entry 481 tried other runtimes, allocators and ping intervals. So a process with many operators should share one `Connector`.
