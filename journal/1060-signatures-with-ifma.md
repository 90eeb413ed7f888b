# Signatures with AVX-512 IFMA

**Problem.** Every node verifies every request's signature. That was 0.58 of a node's 1.05 cores at Peak, and it limited a cluster to about 45,000 requests/s.
`ed25519-zebra` also gains little from a large batch, so a node with a backlog was hardly faster than an idle one.

Thread CPU time in µs per signature, minimum/median of up to 100 batches, with signers drawn uniformly from 1,000 keys. The machine is an AMD EPYC with IFMA, at a load average of 12 on 32 vCPUs.

| Batch size | 1 | 4 | 6 | 16 | 64 | 200 | 1,000 | 2,000 | 8,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ed25519-zebra` 5.0.1, with its IFMA backend | 28/29 | 21/34 | 22/24 | 21/24 | 14/20 | 14/19 | 15/16 | 9.7/14 | 10/11 |
| `commonware-cryptography-curve25519` 2026.10.0, as a batch | 123/126 | 33/49 | **19/23** | **12/15** | **9.0/14** | **7.2/11** | **6.1/6.8** | **4.4/6.1** | **3.8/3.9** |
| The same, singly | **21/25** | **24/29** | | | | | | | |

An earlier measurement on an Intel Ice Lake gave the same order, and two more facts. `ed25519-simd` 0.1.0 takes 11 µs at every size, and selects IFMA at compile time, so one program could not
run everywhere. Without IFMA, commonware takes 26 µs in a batch of 200, and zebra 17.

**Choice.** Commonware verifies operators' signatures where the processor has IFMA: singly below six, and otherwise as a batch. Zebra does everything else. Entry 180 rejected an earlier version, and
entry 371 our own equation, because one disagreement would split honest nodes. The library is still marked alpha, so it has these safeguards:

| Risk | Safeguard |
| --- | --- |
| It rejects a valid signature, and an honest peer is banned | Zebra verifies every rejected batch again, and decides. An invalid batch therefore costs about 1.5 times as much as before. |
| It accepts an invalid signature | Tests compare both libraries on new random inputs in each run, alone and inside a batch: 588 cases of small order, 512 of mixed order, 280 unreduced scalars, every flipped bit, and one forgery at 47 batch sizes. They cover its AVX-512 code only on a processor that has it. |
| It is slower without IFMA | The node checks the same three processor features as the library, and otherwise calls only zebra |
| `cargo install` without `--locked` does not compile | Its ten crates require each other with `^`, and 2026.12.0 of the derive macros breaks 2026.10.0 of their users. The manifest pins all ten. |
| It adds 36 packages, among them `aws-lc-sys` | A feature of `curlew-types` that only the node enables, so the client library has none of them |

The signed bytes did not change. The library hashes `varint(length) || namespace || message`, and the first byte of our tag, 67, serves as that length.

A batch that is split over threads is now sorted by operator first, so that each key is decompressed and multiplied in one part only. That was not measured alone.

## The certificate check

It stays as it is. Of its 850 µs on an idle core, 730 are the two Miller loops and the final exponentiation (entry 020), in `blst`'s assembly, and we found no maintained library with an IFMA pairing.
A batch of certificates would share only the final exponentiation, and a node already verifies only the newest one unless a client waits.
