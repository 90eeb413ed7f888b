# A second client, from the documents alone

## Problem

Signer, verifier and test vectors all came from one Rust code base and one BLS library. A mistake that they share, such as a non-standard
hash-to-curve or a field that the documents omit, would pass every test and stop the first user of another language.

## Method and result

`clients/python` was written from `docs/formats.md`, `docs/table-format.md`, `docs/api.md` and the `.proto` files, without reading the Rust
encoders. It reproduced the cluster hash, request bytes, request id, certificate, receipt and table proof vectors on its first run, with arkworks
in place of blst and OpenSSL for Ed25519. It also computes the same hash as `curlew admin check` for an assembled file with encrypted beacon shares,
IPv6 addresses and a non-ASCII name. The `grpcurl` command of `docs/api.md` worked as written, as did `list`, the health check and `Subscribe`.

The documents had five gaps, now closed. None was a wrong byte.

| Gap | How it was filled |
| --- | --- |
| A proof's 4-byte size prefix was specified only "inside a Borsh message". gRPC fields and receipt files have it too. | Seen in the receipt vector and in `grpcurl` output |
| `formats.md` used q without defining it. The obvious guess, 2f + 1, accepts too few signers for 8 or 120 nodes. | `protocol.md` |
| The operator key file had no description. | Read from a testnet |
| "Zcash encoding" puts c1 before c0, and the arkworks binding expects the reverse. | Prior knowledge of that encoding |
| A withdrawal was said to have no `next_hops`. It has an empty list. | The receipt vector |

## Choices, all reasoned rather than measured

- **grpclib, not grpcio.** A node's certificate is self-signed and must be compared with `identity_key`. grpclib takes a standard `SSLContext`, whose
  `sslobject_class` can make that comparison before any request is sent. We know of no such hook in grpcio's Python API.
- **arkworks, not py_ecc.** The audit verifies thousands of certificates, and py_ecc computes pairings in pure Python.
- **Message classes are generated at install time.** Committed ones would go stale with each `.proto` change. The cost is that the package
  installs only from a checkout.
