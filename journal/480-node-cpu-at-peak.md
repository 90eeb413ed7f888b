# 480: A node's processor time at Peak

**Problem.** At Peak each of 16 nodes needs over a core, so a backlog cannot drain on 32 vCPUs. The target is 0.5 core. **It is still missed:** a node now needs 1.05 cores instead of 1.17.
On this processor the signatures alone take more than the target.

**Method.** Peak with 16 nodes, 1,000 clients and 300,000 prefixes, on 32 vCPUs of an AMD EPYC without AVX-512. One binary had a switch per change. The figures are thousandths of a core
per node, from the scheduler's counters over 6 s, and the median of three runs. Each row includes those above it. A node's total varied by at most 20 between runs.

| Variant | Node | `verify` | `protocol` | `api` | `admission` | `mesh` | Context switches/s of `api`; `admission` | p50 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `9090a83` | 1,178 | 576 | 231 | 115 | 99 | 63 | 903; 690 | 270 to 321 |
| Signature cache, no split of jobs, one wake-up per batch | 1,165 | 593 | 231 | 111 | 96 | 65 | 938; 535 | 257 to 274 |
| Batches 5 ms apart instead of 2 | 1,135 | 592 | 224 | 108 | 75 | 64 | 961; 252 | 247 to 273 |
| `api` sleeps 2 ms when it runs out of work | 1,146 | 603 | 229 | 102 | 77 | 65 | 832; 241 | 253 to 259 |
| One `api` thread instead of two | 1,131 | 603 | 232 | 85 | 77 | 66 | 405; 236 | 247 to 263 |
| **10 ms and 4 ms (kept)** | **1,094** | 598 | 226 | 75 | 64 | 63 | 216; 121 | 254 to 257 |

The old `verify` column lacks the threads that one batch started. Snapshots take 26, the log 20, receipts 10 and readers 10 in every row. By calculation the longer intervals add 8 ms
to a write at a busy ingress. These runs cannot resolve that.

With one `api` thread a node's writers can use one core at most. The mean at Peak is 0.07, and a backlog makes each read and write carry more requests.

## The result, and compiler options

Three alternating runs on another such machine, with the same method:

| Build | Node | `verify` | p99 ms | Cores of all nodes in `kill-all-backlog` |
| --- | --- | --- | --- | --- |
| `9090a83` | 1,169 to 1,177 | 574 to 604 | 322 to 375 | 12.1 to 12.6 |
| **These changes** | **1,037 to 1,061** | 573 to 580 | 300 to 306 | 11.0 to 11.1 |
| With `lto = "fat"` and one codegen unit | 1,038 to 1,046 | 591 to 592 | 299 | |
| With `-C target-cpu=x86-64-v3` | 999 to 1,008 | 545 to 549 | 296 to 298 | |

The old build's healthy runs had 0.5 to 2.9% steal, and the others at most 0.6%. Fat LTO gains 1% and takes longer to build. The last row gains 5%, but the program would
need AVX2 and BMI2. Neither is set. `kill-all-backlog` ended as `Failed` in all six runs, and we did not record which requirement it missed.

## Repeated requests

A healthy node verified 4,079 signatures for 4,000 requests per second, so nothing was verified twice. But the ingress verified every hedge and retry again, even of a request that it held
or had seen decided: in a collapsed run on 8 shared cores, the `admission` threads took as many samples as `verify`. The verifier now remembers valid signatures for 3 to 6 s of Peak, in 4 MiB.
The protocol's own cache could not serve, since the ingress runs outside the state machine, and it holds only 1 to 2 s.

µs per one-update request from the `unit_costs` example, with 1,000 uniform operators and without LTO:

| Group size | 1 | 4 | 16 | 100 | 200 | 600 | 2,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First verification | 47.0 | 31.8 | 25.5 | 23.4 | 20.8 | 17.8 | 13.6 |
| A copy | 1.7 | 0.8 | 0.5 | 0.5 | 0.7 | 0.4 | 0.4 |

A copy also costs 0.4 µs to decode and 0.9 for its lookup, and 2.7 for its proof. The cache costs a new request at most 0.4 µs.

We expected fewer verifications in `kill-all-backlog`, and saw no difference: 15,600 to 16,700 per node and second, against 15,000 to 16,900. So the cache's gain is shown only by the unit costs.

## What remains

Verification takes 30 µs per request here, against 22 in the example, probably because all nodes verify at the same moment on hyperthreads. A voter gets batches of about 150 requests,
whose keys nearly all differ, and a key costs more than a signature. So only larger batches help. Jobs of 600 were split into three parts of 200, at 17% more per signature, exactly when a
node had a backlog. They now stay whole, and three of them still run in parallel.

## Wrong guesses, and options not taken

| Option | Finding |
| --- | --- |
| Sleeping alone will save the wake-ups of `api` | With two workers, each wakes the other: 832 context switches/s instead of 961 |
| A faster allocator | glibc with a thread cache of 512 blocks and no fast bins: 1,133 against 1,131. Other allocators were not tried again (009). |
| Sorting a batch by operator | The library already merges equal keys. Sorting matters only for a split, which jobs no longer have. |
| Decompressed keys | Needs our own verification equation (371). `ed25519-zebra` 5.0.1 still has no interface for them. |
| Cheaper proofs | All receipts together are 1% of a node |
| One task per stream instead of three | Not tried. It saves no system call, since the three run on one thread. |
| Fewer wake-ups in the mesh | Not tried. It takes 6% of a node, and a delay there is paid at every hop of a commit. |
| Comparing variants on 8 cores that compilers shared | Half of the runs lost their proposer, and one thread's figure varied by a factor of two |
