# Certificate verification

A pairing check is on the commit path three times: regional aggregate, certificate, client. Figures are minima from
`examples/unit_costs.rs` and a scratch program, on 8 cores at a load average above 50, where medians were up to twice the minimum.

| Option for the two Miller loops | Cost |
| --- | --- |
| Two separate loops, as blst's `verify` runs them | 483 µs |
| Precomputed lines for the generator, plus one plain loop (needs `unsafe`) | 412 µs |
| **One loop over both pairs, which shares the squarings** | 398 µs |

The final exponentiation adds 331 µs, so 729 µs is the floor with this library before hashing to the curve and the subgroup check.
A whole 80-of-120 certificate takes 847 µs, against 992 µs for `fast_aggregate_verify`. The shared loop gains 85 µs of that. The other
60 µs were not measured alone; the remaining change is the key sum, which subtracts 40 absent keys from a stored total with
blst's bulk addition instead of adding 80 one by one.

Signatures are 96 uncompressed bytes everywhere. Decoding and adding 80 votes takes 49 µs; at the 20 µs per decompression measured
before the project began, it would take 1.6 ms. Files use the same form, so there is one encoding to document.

Only the sum gets a subgroup check, since only the sum is published. A test adds a torsion point to a valid signature. This matters most for
term certificates, where a second valid byte string would select a second proposer.
