# 190: 400,000 updates per second

**Problem.** 16 nodes on 32 cores sustained 300,000 updates/s in requests of 1,000. At 400,000 they refused 1.6%, and p99 was 1,355 ms. The target is 400,000 with p99 under 1 s.

## Method

`RATE=400000 BATCH_SIZE=1000 DURATION_S=10 SEED=1 scripts/scenario`, with real prefixes, one relay and `--drop-overloaded`, on an otherwise idle 32-core virtual machine without AVX-512 (Zen 3 in the second series).
`perf record -a` sampled 5 s of each run. The runs are short, and have one seed.

| Code | Updates/s | Runs | Refused | p99 ms | Node cores | Busiest protocol thread |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 400,000 | 3 | 0 to 0.12% | 412 to 548 | 19.8 to 20.2 | 78 to 85% |
| Mesh windows doubled (not kept) | 400,000 | 3 | 0 | 430 to 480 | 19.6 to 20.1 | 79 to 81% |
| Before, second series | 400,000 | 2 | 0 | 419, 559 | 19.8, 20.1 | 77, 80% |
| Batched hashes (191), decoding and proofs | 400,000 | 1 | 0 | 436 | 20.1 | 79% |
| **Also a tick that grows with the rate** | 400,000 | 1 | 0 | 438 | **16.3** | 57% |
| Before | 500,000 | 1 | 6.9% | 1,813 | 17.2 | 55% |
| After | 500,000 | 1 | 2.2% | 1,180 | 18.1 | 64% |

**The old code nearly met the target on this machine,** so the table does not show a failure turned into a success. It left only 5 idle cores, and in two of five runs p99 exceeded 1 s during the first 2 s.
The gain is headroom for a slower machine: 9.6 cores are now idle.

## Each change

- **The tick saved 3.7 cores.** Queueing delay was the only thing that lengthened it, so a faster node just got more proposals: BLS checks rose from 84 to 94 per second in the fourth row. The old code even used
  fewer cores at 500,000 than at 400,000. The tick is now at least 1 ms per 10,000 updates/s, up to 30 ms. Pairings halve, a batch shares more branches and repeats more prefixes, and p50 stays at 335 ms.
- **Decoding.** A node reads each update three times, and each pass copied an address of variable size. With loads of fixed size, the decoder's symbols fell from about 0.7 core to 0.5.
- **Proof verification** compares the keys' first 8 bytes before it calls `memcmp`, and allocates nothing per branch. The clients' threads fell from 3.9 cores to 3.7. The table benchmark was too noisy to confirm that.
- **Batched hashes** save a fifth of the join on Zen 5, and nothing that this series can show. They were removed with their library after these runs (entry 212).

Wrong guesses: lookups by `poll_unproposed`, rescans of pending requests, dominance checks and dropping old tables. None is among the 38 largest symbols, which end at 0.1 core.

## Roofline

| Limit | Arithmetic | Updates/s |
| --- | --- | --- |
| Processor, ideal nodes | Per update and node, 0.49 µs of SHA-256 compressions and about 0.2 µs to decode and sort, with all memory time hidden: 4.4 cores at 400,000, beside the harness's 5.7 | 1,270,000 |
| Processor, as measured | 2.55 µs per update and node: 16.3 cores beside 5.7 | 580,000 |
| The harness's busiest thread | 68% of a core at 400,000, and 81% at 500,000 | about 600,000 |
| One link of the proposer | A send window of 2 MiB, about 22 bytes per update, a round trip of 180 ms | 530,000 |

At 500,000 no thread is saturated and 5.8 cores are idle, so the send window is the likely next limit. Doubling it was not tried at that rate, and would raise the memory that a flood can take (046).

| Where the 16.3 cores go | Cores |
| --- | --- |
| Join: hashing | 2.9 |
| Join: descent and leaves | 2.7 |
| Join: building branches, copies and allocation | 2.0 |
| Rest of the protocol and join threads: BLS, decoding, sorting, wake-ups | 4.4 |
| Mesh; API and receipts; snapshots | 1.4; 1.4; 1.3 |
| Log and readers | 0.8 |

The samples cover the middle 5 s, and sum to 16.9.
