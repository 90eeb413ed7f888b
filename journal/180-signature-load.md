# 180: 20,000 signatures per second

**Problem.** With one update per request, 16 nodes on 32 vCPUs used 1.09 cores each, and p99 was 558 ms. The targets are 0.5 core and 300 ms. **Both are still missed:** p99 is now 352 ms, at the same CPU.

## Changes

The gains in this table are profile samples from one run before and one after: 4 nodes, 8,000 requests/s, a loaded machine with AVX-512. All nodes together went from 3.94 to 3.37 cores.

| Change | Reason | Own gain |
| --- | --- | --- |
| AVX-512 backend (114) | | Ed25519 on the protocol thread: 3,640 to 2,383 samples. The tick was also 12 ms instead of 10. |
| The ingress verifies requests of up to 512 bytes in batches, 2 ms apart | Single verification was 38% of the API threads | 62 to 25 µs per request, with the backend; 67 to 36 µs on the 32 vCPUs below |
| foldhash for maps of request ids; no scan of all operators per admission | Each proposal looks up every pending request | Maps: 635 to 511 samples. Protocol code: 880 to 655. |
| The tick grows by 1.5 ms per 1,000 requests/s, up to 30 ms | BLS, a cost per proposal, was 44% of the protocol thread, and Ed25519 only 25% | Next table |
| A batch is verified on up to 4 threads, with at least 160 signatures each | The proposer and then the voters verify it on the path of a commit | Next table. 600 signatures take 5 ms instead of 10.5. |
| A request takes its updates plus 1 from the window, not plus 10. The window also grows after a full batch. | At 120 nodes a batch held 364 requests, or 8,000 per second. Three such batches in flight never filled half of the window, so it never grew. | By arithmetic, a new proposer carries 44,000 requests/s. Not measured alone. |

The last change has a price: the window now underestimates small requests, so it pushes back later when they overload the nodes.

## On 32 vCPUs

16 nodes, 2 million prefixes, one run of 15 s each, the same seed. All rows but the first have the backend, the hasher and the window change. The last column is the time that the vCPUs waited for their host, which was busy in three runs.

| Longest tick | Threads | Batches at the ingress | p50 ms | p99 ms | Cores per node | Host wait s |
| --- | --- | --- | --- | --- | --- | --- |
| 10 ms (`37746d6`) | 1 | no | 344 | 568 | 1.09 | 14 |
| 10 ms | 1 | no | 431 | 764 | 1.01 | 44 |
| 30 ms | 1 | no | 460 | 2,617 | 0.92 | 52 |
| 30 ms | 1 | yes | 808 | 36% failed | | 138 |
| 20 ms | 4 | yes | 319 | 456 | 1.15 | 15 |
| **30 ms** | **4** | **yes** | **274** | **352** | **1.10** | 4 |
| 40 ms | 4 | yes | 274 | 346 | 1.05 | 14 |

The busy host coincides with every new single-thread run, so the threads' own gain in p99 is not established. In the run that failed, the harness itself submitted 2 s late. No run had a violation.
We kept 30 ms, since 40 ms leaves no room under 300 ms even on idle cores. A shorter tick is worse here, because the machine is short of processor time: the harness takes another 7 vCPUs.

## Where the time goes

Cores per node, from 5 s of the first and the bold run:

| Work | Before | After |
| --- | --- | --- |
| Ed25519 for proposals | 0.36 | 0.47 |
| Ed25519 at the ingress | 0.08 | 0.04 |
| 1,250 gRPC calls per second | 0.14 | 0.16 |
| BLS | 0.13 | 0.09 |
| Trie join and lookups | 0.09 | 0.09 |
| Rest of the protocol thread | 0.14 | 0.12 |
| QUIC, log and snapshots | 0.13 | 0.12 |

**Two wrong guesses.** We expected the backend's 27% here. This machine took 19.4 µs per signature in an idle batch of 200, where ours takes 13.0, so it probably lacks AVX-512; we did not record its flags.
We also took threads to be free, and they consumed all the other savings. Parts of 200 cost 11% more than a batch of 600. The rest is probably hyperthreads, since many nodes verify at the same moment.

**Roofline.** Every voter must verify every signature: 0.26 core with AVX-512, and 0.39 on that machine. So 0.5 core leaves 0.24 or 0.11 for work that takes 0.6.

## Rejected

| Option | Finding |
| --- | --- |
| `commonware-cryptography-curve25519` 2026.9.0 | With AVX-512: 114, 12.5 and 8.1 µs in batches of 8, 200 and 900, against 19.9, 13.0 and 11.3. On the 32 vCPUs: 1,095, 64 and 37 µs, and 82% of the updates failed. It is marked alpha, and would change the signed bytes. Its next version also depends on AWS-LC, and was not measured. |
| `ed25519-simd` | Needs AVX-512 at compile time. Not measured. |
| Cached decompressed keys | The square roots of decompression are 45% of verification with AVX-512, about half of them for keys. `ed25519-zebra` has no batch interface for decompressed keys. |
| Several requests per gRPC call | Would save most of 0.16 core in the benchmark, whose 1,000 operators share 8 clients, and nothing for separate operators. Not built. |
| No lookup of a proposed request before its verification | At most 0.04 core, but a faulty proposer could make every node verify and log old requests again. Not built. |
