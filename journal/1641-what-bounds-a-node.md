# What bounds a node's cores, its ingress and its request rate

**Problem.** Three targets are missed: 0.5 cores per node at Peak, 40 µs per request at the ingress, and 150,000 requests/s. Does the profile still hold something cheap?

**Method.** One run of Peak with 16 nodes, 1,000 clients and 2 million prefixes, on 32 vCPUs of an AMD EPYC without AVX-512, at 0.3% steal. No update failed.
The cores are the mean of all nodes. Their split is from 5 s of `perf` on one node, whose symbols a script of `59ddb10f` grouped by library.

| Threads | Cores | Their time |
| --- | --- | --- |
| `verify` | 0.47 | Ed25519 78%, kernel 8% |
| `protocol` | 0.25 | BLS 36%, the table and SHA-256 22%, kernel 15% |
| `api`, `admission`, `receipts` | 0.16 | Kernel 30%, Ed25519 24%, gRPC, tokio and TLS 20%, libc 8% |
| `mesh` | 0.08 | Kernel 48%, QUIC and TLS 23% |
| `snapshot`, `log`, `readers` | 0.09 | |
| **All** | 1.06 | |

**It does not, and we changed nothing.**

| Target | Measured | What stands in the way |
| --- | --- | --- |
| 0.5 cores | 1.06 | Ed25519 takes 0.41 cores and BLS 0.09, so the two libraries alone use the target. Larger batches cost latency ([1441](1441-verification-jobs-and-the-protocol-thread.md)). Having only 2f + 1 nodes verify a request saves a third of the first, but changes the safety rules ([1260](1260-processor-time-of-a-node.md)). |
| 40 µs at the ingress | 128 µs | The kernel takes 38 µs, since each request has its own read and write on its operator's connection. Its signature takes 31 µs in a small batch. Both shrink only if requests wait longer, or share connections. |
| 150,000 requests/s | 70,000 on 8 nodes (entry 1441) | Every node verifies every signature. At 10 µs in the largest batches, and 1.45 times that on busy hyperthreads, 8 nodes need 17 of the 32 vCPUs for that alone, and the clients at their target another 9. At 120 nodes, the simulator points to an aggregator's one mesh thread. |
