# The library for the term beacon

Every node combines 80 threshold shares during a proposer change, on its protocol thread. The aim was one library for dealing and
interpolation, at a few milliseconds. Figures are minima on a loaded machine.

| Option | Result |
| --- | --- |
| `vsss-rs` over `blstrs` points | Does not compile: it requires `Default` on the point type. |
| `vsss-rs` over `blstrs_plus` points | 27 ms to combine. It multiplies each share separately. I had guessed 7 ms. |
| `commonware-cryptography` | Not timed. Even without default features it brings about 80 crates, among them the C library aws-lc. |
| `blsful`, `blsttc` | Only their crate descriptions were read. `blsful` builds on `blstrs_plus`. |
| **`vsss-rs` deals; Lagrange weights on `blstrs` scalars; blst's multi-scalar multiplication** | 2.4 ms, including the 0.85 ms verification |

So the four-line weight formula is ours. It handles public values only, and its result is checked by a pairing against the dealt key, so
an error in it could stop term changes but not forge one. Everything that touches secrets is library code.

## Finding invalid shares

Shares are combined unverified, and searched only if the result fails. A plain sum cannot test a group: two swapped shares have a
valid sum and an invalid interpolation. So a group test needs random weights and subgroup checks, and its cost grows with the group.

| Search among 80 | 1 invalid | 39 invalid |
| --- | --- | --- |
| Bisection | 61 ms | 200 ms |
| **Groups of 8, then one by one** | 25 ms | 96 ms |
| One by one (computed: 80 × 0.85 ms) | 68 ms | 68 ms |

Bisection was the first choice and lost in both cases. Liars are banned once found, so they can cause the 39 case once, or the cheap case 39 times.
