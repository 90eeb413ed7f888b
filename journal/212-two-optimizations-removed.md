# 212: Two optimizations removed

## The pairing check

Entry 020 composed the BLS equation from blst's Miller loop and final exponentiation. It was correct, but it was our own cryptography at the root of every promise.
`examples/unit_costs.rs`, minimum of 1,000 verifications of an 80-of-120 certificate, in three alternating runs at a load average of 36:

| Code | µs |
| --- | --- |
| One Miller loop over both pairs | 933, 1,080, 869 |
| **`Signature::verify` with our key sum (kept)** | 1,040, 1,020, 1,260 |
| `fast_aggregate_verify`, over all six runs | 1,080 to 1,170 |

The best runs differ by 0.15 ms; entry 020 measured 0.085 ms for the loops alone. Computed from 0.15 ms: three checks add 0.45 ms to a commit, and the 90 checks per second of entry 190 cost a node 0.014 core.
That matters only where 120 nodes share a machine, and there that rate would take 1.6 cores.

## `tape-sha256`

It saved 13 to 20% of a join on Zen 5, and nothing in the cluster runs on Zen 3 (entries 190 and 191). Against that:

- It has about 4,900 lines, with a separate `unsafe` kernel per instruction set. Our comparison with `sha2` ran only the kernel that the test machine selected.
- Entry 191 counts a node with a wrong digest as one faulty node. But every node with that processor would fail on the same input, which can be more than f.
- It is at version 0.2.2, and its security policy still promises fixes for 0.1 only.

No wrong digest was seen, and the kernels were not audited. The join hashes with `sha2` again, in the separate loops that entry 191 measured. It was not measured again.
