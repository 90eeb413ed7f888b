# A node's processor time

**Problem.** With 16 nodes at Peak on 32 vCPUs without AVX-512, threads wait for a processor as long as they run, so every cycle adds to the latency. A node took 1.11 cores: `verify` 0.585,
`protocol` 0.24, `admission` 0.088, `api` 0.085 and `mesh` 0.066. The target is 0.5. **It is still missed:** a node now takes about 1.03.

**Method.** Profiles are of the release build with frame pointers, on an AMD EPYC with a load average of 30 to 170. A preloaded library hid AVX-512 from `CPUID`. Clusters on that machine were overloaded,
so the profiles show shares, and show the overloaded state best.

## Ed25519 without IFMA

Square roots were 47% of a verification, and about two fifths of them decompressed keys. Entry 371 withdrew our own equation over cached keys. But `commonware-cryptography`, which the node already
linked for IFMA, has a ZIP-215 batch verifier that takes decompressed keys. It gets the safeguards of entry 1060: zebra decides every rejection, and the tests compare all three libraries.

Median µs per request from the `unit_costs` example, with 1,000 uniform operators. Only the second row includes the scope check and the signature cache.

| Batch size | 1 | 2 | 4 | 16 | 40 | 100 | 200 | 600 | 2,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ed25519-zebra` | 38.0 | 33.9 | 27.2 | 21.7 | 20.4 | 19.6 | 17.8 | 15.5 | 11.5 |
| **Decompressed keys** | 40.4 | 35.0 | 24.9 | 18.0 | 16.7 | 15.8 | 14.4 | 12.5 | 10.4 |

What remains at 200 is 4.0 µs for the signature's own point and 7.1 for the multiplication. Hyperthreads that all verify at once make that about 1.45 times as much.

## Other changes

| Change | Share in the profile before it | Own gain |
| --- | --- | --- |
| The mempool prefetches the trie paths of its lookups | 31% of an overloaded protocol thread, at 1.6 to 4 µs each | Not measured alone |
| The signature cache is two-way set-associative, in place of two hash sets | 3% of `verify` with zebra, and 7% with IFMA | Not measured alone |
| A stream's reader submits its messages, and HTTP/2 takes responses from the ingress's queue. That removes a task, two queues and the timeout for a client that does not read. | 15% of `api` | Not measured alone. The fair limit on unsent responses bounds such a client. |
| The threads of the commit path ask for time slices of 250 µs | | Next table |

Linux 6.12 lets a thread shorten its slice, which makes it preempt others sooner without raising its share. One run of 8 nodes on saturated processors switched between the settings every 0.5 s.
The figures are µs in the run queue for each time that a thread ran:

| Slice | `mesh` | `log` | `protocol` | `api` | `admission` | `receipts` | `verify` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Default | 1,030 | 1,486 | 2,010 | 3,014 | 3,585 | 9,711 | 4,712 |
| **200 µs, except `verify`** | 483 | 894 | 1,461 | 2,346 | 1,827 | 3,359 | 4,275 |
| 500 µs for all | 584 | 1,089 | 1,655 | 2,375 | 2,116 | 5,529 | 2,814 |

The threads also ran more often, so their total wait fell less: by 28 to 39% for `mesh`, `log`, `admission` and `receipts`, and not at all for `protocol` and `api`.

## At Peak

16 nodes, 1,000 clients and 2 million prefixes on 32 vCPUs of an AMD EPYC without AVX-512. Each variant ran once on each of three seeds, in rotation, for 10 s. No run failed an update or violated a promise.
`e1a52ff0` has all the changes above, and also the standby and new forwarding rules. Each row from the third on changes one thing in the second. Cores are the median of the three runs, for all nodes together.

| Variant | Nodes | `verify` | `protocol` | `api` | `admission` | `mesh` | p50 ms | p99 ms | Steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `e1a52ff0` | 17.08 | 7.48 | 4.17 | 1.48 | 1.29 | 1.33 | 273, 300, 269 | 373, 453, 362 | 1.6, 4.1, 1.1 |
| Without the mempool's cache of verified requests | 16.86 | 7.22 | 4.20 | 1.45 | 1.29 | 1.36 | 267, 276, 264 | 328, 379, 329 | 0.6, 2.6, 0.3 |
| **125 polls of the API per second instead of 250** | 16.21 | 7.20 | 4.08 | 1.26 | 1.04 | 1.28 | 263, 273, 265 | 324, 366, 322 | 0.2, 3.2, 2.2 |
| The proposer sends batches of 32 KiB ahead instead of 16 | 16.24 | 6.61 | 4.15 | 1.45 | 1.29 | 1.28 | 266, 283, 264 | 327, 454, 328 | 0.4, 6.1, 0.3 |
| Aggregators do not verify their partial certificates | 16.49 | 7.29 | 3.68 | 1.50 | 1.31 | 1.37 | 264, 278, 259 | 362, 442, 306 | 1.7, 5.1, 0.3 |
| Default time slices | 16.66 | 7.21 | 4.14 | 1.44 | 1.25 | 1.27 | 272, 273, 265 | 366, 344, 322 | 2.3, 0.5, 0.3 |

The p99 follows the steal and the first second, which had 361 to 558 ms. The other seconds had about 295 ms in calm runs. So only the cores are resolved.

- **Cached keys are the one large gain.** `verify` fell from 9.4 cores in entry 1062 to 7.5.
- **We expected the shorter stream path to save a seventh of `api`, and it shows no gain:** 1.48 cores against 1.36 in entry 1062. The clients have changed too, so these runs do not isolate it.
- **Fewer polls save 0.65 cores without adding latency here,** since the processors' queues shrink. By calculation, a busy ingress on an idle host adds 2 ms on average. One with under 125 requests/s adds nothing.
  With its receipts, the ingress now takes 124 µs per request instead of 145, and 115 in 0.4.0. The target of 40 is out of reach: a signature in a batch of ten takes 30 µs on these threads, and the kernel about 25.
- **Short time slices cost 0.2 cores, and these runs show no gain in latency.** They stay for saturated hosts, on the evidence of the table before.
- The second and fourth rows are not in the product yet, since they change the simulator's timing, and several of its tests are within 5% of their limits. The second moved such tests to either side.
- The fifth row is unsafe as it stands: one invalid vote would get an honest aggregator banned. It bounds what a design without that pairing can gain, such as sending a small cluster's votes to all aggregators.

**The cost of a tick** is its pairings: 64 per node and second at Peak, of about 1.4 ms each. With four nodes at 100 requests/s, 109 per second made the protocol thread take 0.22 cores.

## The highest rates

One run each on the same machine, with the second row's code and one client per region, at 0.2% steal. Each rate lasted 3 s. Neither run violated a promise. The targets are 150,000 and 1 million. **Both are missed.**

| Offered per second | Committed | p99 ms, by second | Idle vCPUs | Busiest protocol thread, cores |
| --- | --- | --- | --- | --- |
| 8 nodes, 300,000 prefixes, one update per request: 30,000 | All | 473, 281, 281 | 16 | 0.47 |
| 50,000 | All | 290, 298, 296 | 10 | 0.55 |
| 70,000 | 60,000 to 68,000 | 412, 478, 998 | 6 | 0.62 |
| 90,000 | 66,000 to 70,000 | 3,303 to 9,429 | 6 | 0.60 |
| 110,000 | 55,000 to 63,000; 257 updates failed in this run | 6,058 to 8,503 | 6 | 0.57 |
| 16 nodes, 2 million prefixes, requests of 1,000: 250,000 | All, after the first second | 518, 453, 477 | 15 | 0.44 |
| 400,000 | 351,000 to 411,000 | 877, 549, 762 | 6 | 0.63 |
| 550,000 | 429,000 to 489,000 | 996 to 2,738 | 3 | 0.69 |
| 700,000 | 474,000 to 511,000 | 2,828 to 3,787 | 4 | 0.67 |

**The machine is the bound, and no single thread.** At 50,000 requests/s, nodes and clients take 22 vCPUs, or 440 µs per request: 160 for Ed25519 at eight nodes, and 100 in the clients. So 150,000 would need
over 50 such vCPUs. Beyond the limit, clients sent 100,000 to 170,000 copies per second, which lowered the throughput. The simulator, with eight cores per node, decides 70,000 requests/s at a p99 of 350 ms, so no window binds there.
In requests of 1,000, an update takes about 60 µs of the machine, so 1 million per second would need 60 vCPUs. Joins at 16 nodes are about half of that.

**One bound is not the machine's.** A full proposal waits for the cluster's tick, and `MAX_PROPOSAL_COST` counts a one-update request as 11 of 16,000. So 120 nodes, with a tick of 30 ms, cannot exceed 48,500 such requests
or 533,000 updates per second. That matches the 45,000 measured at full size. The limit exists for the join, so it should not count signatures.

## Not taken

| Option | Finding |
| --- | --- |
| `target-cpu=x86-64-v3`; fat LTO; dalek's `fiat` backend | On this processor: 3.9, 3.9 and 3.8 µs per decompression against 4.0, and 7.0, 6.9 and 12.8 for the multiplication against 7.1. Entry 480 found 5% for the first on another. |
| Another allocator | glibc's is 3 to 5% of a node, and 2% of `verify` and `protocol` |
| Only a fixed 2f + 1 nodes verify each request (reasoned) | Every quorum then has an honest node that verified it, and Ed25519 falls by a third. But an honest node could hold a forged request as pending, so the safety rules, nacks and the model would change. |
| A joint Miller loop, and the vote's hash reused (reasoned) | 13% of a pairing, with our own verification equation |
| Interleaved SHA-256 | Hashing is a quarter of a join. Commonware's kernels take only messages of 64 or 72 bytes, or AVX-512. |

**Wrong guess:** that requests were verified twice. A node verified 19,131 signatures for 20,000 requests per second.

The switches of these experiments are in `413f784`. `000f8e0` deletes the cache of verified requests, which saves 0.2 cores over 16 nodes, but tips simulator tests that are near their limits.
