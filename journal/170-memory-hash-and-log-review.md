# 170: Review of the trie's memory, its hashes and the log

**Problem.** Entries 110 to 116 added an allocator, raw pointers shared between threads, another hash and direct writes. This review started from the code. It found no wrong answer,
lost record or invalid memory access. It found one violation of the rule against home-made cryptography, and three paths without tests.

## Trie nodes are hashed with SHA-256 again

Entry 111 called `blake3::platform`, which the library hides and describes as "undocumented and unstable, for benchmarks only". We passed it our own copy of the initial value and of the chunk and
root flags. The digests were correct, but choosing those flags is implementing the hash's mode ourselves, and the exact version pin excluded the library's later fixes.

`cargo bench -p curlew-table -- stream proof`, 2 million entries, CPU time in µs, median and range of three alternating runs. The machine has AVX-512 and SHA instructions, and its load average
was about 20 on 8 cores.

| Option | Join per update | Verify 1 prefix | Verify 100 prefixes |
| --- | --- | --- | --- |
| BLAKE3 through `hash_many` | 2.23 (1.97 to 2.57) | 8.2 | 232 |
| `blake3::hash`, same format | 4.08 (3.75 to 4.60) | 8.2 | 510 |
| **`Sha256::digest`, no padding** | 2.74 (2.64 to 2.75) | 5.7 | 351 |

SHA-256 costs 0.5 µs per update, or 0.01 core per node at 20,000 updates per second. It removes the batching code and one dependency each from the Rust and Python packages. Every root
changed, and the vectors from before entry 111 verify again unchanged. A processor without SHA instructions will be slower; that was not measured.

By reading: a leaf starts with a non-zero size and a branch with 0, a proof's leaf must consist of whole records, and a key under a pruned subtree is an error rather than an absence.

## Memory

The reclamation test had one thread, and the pool hides its blocks from sanitizers. `tests/properties/threads.rs` now forks, joins, compacts, unwinds and drops shared tables on four threads, and compares
each with a plain map. Debug builds overwrite each freed block, so a read after free is visible in every other test too.

| Run under AddressSanitizer | Result |
| --- | --- |
| All 30 table tests, 8,000 stress steps, with the pool temporarily patched to poison every byte outside an allocated block | Passed |
| The same, with `<` for `<=` in the comparison of generations | `use-after-poison` |
| That defect, with only the committed overwriting and 1,600 steps | Crash at address `0xdddddddddddddddd` |

Miri is not installed here, and ThreadSanitizer was not run. By reading: an old table retains at most its own nodes. A panic inside a join would leak that join's nodes, but a panic stops the node.

## Ed25519

Single and batch verification are both `ed25519-zebra` calls, with the cofactored equation and 128-bit coefficients from `rand::rng()`. No test covered their agreement. One now checks the 196 pairs of
small-order encodings of the key and of R, each with a valid, an invalid and a non-canonical s.

## Log

Each frame starts a new 4,096-byte block, so no synced block is rewritten, and the frames of a file's earlier use have another salt. The simulator runs the production framing and recovery, but on its own
disk, so it does not run `DirectFile`. The storage tests on real files used 64-byte blocks, which almost never qualify for a direct write. A new test restarts after each of 40 commits with the default
alignment. It also passed on tmpfs, and with a preloaded mock that returns `EINVAL` from the direct `open` or from each direct write. No test interrupts a real direct write by a power loss.
