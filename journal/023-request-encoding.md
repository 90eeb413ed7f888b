# Request encoding

Every node receives, hashes, logs and retains every request, so bytes per update are multiplied by 20,000 per second and 120 nodes.

| Option (sizes computed) | IPv4 /24 with one next hop |
| --- | --- |
| Borsh of `Update` | 28 bytes |
| **Flag byte, truncated address, version only when it changes** | 22 bytes, or 14 with an equal version |
| Sorted prefixes with varint differences | Smaller, but not built: it loses the caller's order, on which outcomes are indexed, and is harder to write in another language. |

For 100 updates, decoding with hashing takes 4.8 µs, building the records 9 µs, and verification 43 µs. In a batch of 400 operators a signature takes
17 µs. These are minima from `examples/unit_costs.rs` on a loaded machine. The trie costs several microseconds per update, so a denser or faster encoding would not show.

The signature covers the SHA-256 of the body, not the body. One pass then gives both that hash and the request id, and Ed25519's
SHA-512 sees a short message whatever the request's size. The cluster id is signed but not sent, which saves 32 bytes of a one-update request's 134.
