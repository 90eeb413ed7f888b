# 114: The cost of one signature per update

**Problem.** With 20,000 requests of one update per second, each of 16 nodes used 1.07 cores. The target is 0.5.

A throwaway program measured `ed25519-zebra` with signers drawn from 1,000 keys: µs per signature, the minimum of 120 runs on a loaded machine.

| curve25519-dalek backend | Single | Batch of 7 | 50 | 200 | 680 |
| --- | --- | --- | --- | --- | --- |
| AVX2 (its default) | 54.7 | 28.4 | 23.5 | 17.5 | 16.6 |
| AVX-512 IFMA | 43.7 | 21.1 | 19.7 | 12.7 | 12.8 |

By these figures a node spends 0.35 core on batches of 200 (one 10 ms tick), and 0.07 on verifying its own clients' requests singly. With requests of 100 it used 0.43 to 0.48 core, which leaves about 0.2 for
1,250 gRPC calls per second and per-request bookkeeping. A later profile on 32 cores (AVX2, 1.05 cores per node) had 0.69 in the protocol thread, of which 0.12 decompressed
points and 0.09 searched tables and maps for pending requests, and 0.23 in the API threads.

| Suspect | Finding |
| --- | --- |
| Duplicate verification or hashing | None: a node skips the requests that it holds, and one SHA-256 pass gives the id and the signed hash |
| Terms not merged per key | The library merges them, but 200 requests have about 180 distinct keys |
| Batches too small | No gain above 200 |
| Backend | The IFMA backend is chosen at run time but compiled only on request. **27% less in batches of 200.** |
| Keys decompressed for every batch | 4.4 µs per key, or 0.08 core. The library has no interface for decompressed keys, and `ed25519-dalek`'s batch, which has one, does not follow ZIP-215. We would have to write the verification equation ourselves, so it was left. |

The request is the compiler flag `--cfg curve25519_dalek_backend="avx512"`, on x86-64 only. A build without it gets AVX2.

Verification alone still takes 0.25 core, so 0.5 core needs the node's fixed costs to fall too.
The flag is now set in `.cargo/config.toml`; entry 180 continues.
