# A node's processor time

**Problem.** With 16 nodes at Peak on 32 vCPUs without AVX-512, threads wait for a processor as long as they run, so every cycle adds to the latency. A node took 1.11 cores: `verify` 0.585,
`protocol` 0.24, `admission` 0.088, `api` 0.085 and `mesh` 0.066. The target is 0.5. **It is still missed.**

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

## Not taken

| Option | Finding |
| --- | --- |
| `target-cpu=x86-64-v3`; fat LTO; dalek's `fiat` backend | On this processor: 3.9, 3.9 and 3.8 µs per decompression against 4.0, and 7.0, 6.9 and 12.8 for the multiplication against 7.1. Entry 480 found 5% for the first on another. |
| Another allocator | glibc's is 3 to 5% of a node, and 2% of `verify` and `protocol` |
| Only a fixed 2f + 1 nodes verify each request (reasoned) | Every quorum then has an honest node that verified it, and Ed25519 falls by a third. But an honest node could hold a forged request as pending, so the safety rules, nacks and the model would change. |
| A joint Miller loop, and the vote's hash reused (reasoned) | 13% of a pairing, with our own verification equation |
| Interleaved SHA-256 | Hashing is a quarter of a join. Commonware's kernels take only messages of 64 or 72 bytes, or AVX-512. |

**Wrong guess:** that requests were verified twice. A node verified 19,131 signatures for 20,000 requests per second.
