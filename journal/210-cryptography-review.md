# 210: Review of the cryptographic assumptions

A second reading of the code against the source of blst 0.3.17, ed25519-zebra 5.0.1, curve25519-dalek 5.1.1, vsss-rs 6.0.1, hpke 0.15.3 and rcgen 0.14.
"Read" means that no new test backs the result.

## Faults, all fixed

| Assumption | Checked against | Finding |
| --- | --- | --- |
| Fewer than k administrators cannot change the table | `admin sign`, the promises | The coordinator alone chose `starting_root`: entry 211. |
| A signer signs only what its owner reviewed | `admin sign -` | `--plan` was optional, so the default signed anything. It is required now. |
| Errors quote no secret | Running commands on key files | `--config alice.key` and `assemble alice.key` printed the secret, since `toml` quotes the line. All three parsers now name only the line number and field. The test tries five secret files in eight commands. |
| A checked cluster file can elect a proposer | `verify_keys` | Nothing tied the share keys to the beacon key, or checked their subgroup. After reordering nodes and their shares by hand, every term vote verifies and no term certificate forms. `change-epoch` could not repair that, since it needs a certified view. |
| The sum of valid votes is valid | `PAIRING_Aggregate_PK_in_G2`, the aggregator | Two colluders with secrets x and -x have valid proofs of possession and votes, but their sum has the identity as key. An aggregator that summed only those two would suspect every node, find no culprit, and could repeat that each round. Such a sum of at most f signers is now valid with the identity as signature; a certificate never is. The effect on latency was not measured. |
| A wrong clock locks nobody out | rcgen's defaults | Validity began in 1975, and an unset clock reads 1970. |
| `--authority` is an authority | `Issuer::from_ca_cert_der` | A client's credential was accepted, and issued credentials that no node accepts. |
| Signatures cover the whole cluster file | The address encoding in `docs/formats.md` | An IPv6 zone index is parsed from TOML but not hashed. It is refused now, as is a wrong number of encrypted shares. |
| Nodes check the keys of every file (entry 022) | `ClusterChain` | They check only `cluster_file`. Every signer checks every file, which a test now shows. A check per node would add 0.1 s of CPU time to each epoch change, so the docs were corrected instead. |

The quoted secret and the authority were reproduced on the old binary. The tests of the beacon, the cancelling keys and the clock fail with their fix disabled.

The beacon check takes finite differences of the n + 1 public keys: about 6,400 point additions at 120 nodes. With the subgroup checks, `verify_keys` went from 80 to 105 ms
(minima of three runs, load average 36). Interpolating each window of q keys would take 41 multi-scalar multiplications; that was not tried.

## Assumptions that hold

| Assumption | Checked against | Result |
| --- | --- | --- |
| A BLS signature has one encoding | `POINTonE1_Deserialize_Z`, `Signature::deserialize` | Flag bits, coordinates of at least p and points off the curve are refused. Existing tests add torsion and flags. |
| Rogue vote keys are refused | `verify_possession` | Own tag, random weights, and subgroup checks of keys and proofs |
| Domains are separate | Each `Domain` and its message | No tag is a prefix of another. Each message except a proof of possession covers the cluster's id or hash. The relay tag was missing from the docs. |
| Fewer than q shares reveal nothing | `Polynomial::fill` in vsss-rs | Uniform coefficients and degree q - 1. The new check passes at 256 nodes. |
| A share is not encrypted to a weak key | `dh` in hpke | An all-zero shared secret is refused (read). |
| Batch and single Ed25519 agree | `batch.rs`, `verify_prehashed` | Both multiply by the cofactor and need a canonical s. Weights have 128 bits, from each thread's own generator. Keys of small order are refused for all three roles. |
| The AVX-512 flag runs everywhere | `build.rs`, `get_selected_backend` in curve25519-dalek | It is selected at run time, and AVX2 stays compiled in (read). |
| Cached results cover the signature | Request ids, `CertificateCache` | An id hashes the signature too. The cache returns the certificate that it verified, not the caller's bytes. |
| One bad request fails no other | `RequestVerifier` | Each of at most 64 is verified again alone, so their cost rises about fourfold (computed). |
| Proofs are unambiguous and bounded | `proof.rs`, `chunk.rs` | A leaf never starts with a branch's zero byte, paths and their padding are hashed, a pruned subtree never proves absence, and the depth is at most 132 (read). |
| The TLS verifiers check the handshake signature | New test | A certificate without its private key is refused on both sides, and so is the authority's own certificate. |
| Revocation ends open connections | New test | It does at a node. For a relay this was only read. |
| The table's `unsafe` code is sound | `pool.rs`, `block.rs`, `version.rs`, the join | No fault found by reading. A parent stays referenced while its child's nodes are listed, a slab changes class only when all its blocks are free, and every record passes a validating constructor or decoder. The lookup index has no `unsafe` code of its own. Miri is not available here. |

## Left as limits

Keys are neither encrypted on disk nor erased from memory. Retired keys can forge their own epoch, which no page said; `docs/security.md` does now.
`Block`'s accessors are safe functions that rely on the version tree, so the whole table crate is the unit of soundness.
