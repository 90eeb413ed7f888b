# Who checks proofs of possession

The command line loads the cluster file for every command. With 120 nodes and 1,000 operators it has 332 KB. Loading it (TOML, field
checks, hash, administrator signature, on-curve checks of 241 BLS keys) takes 4.4 ms. Checking all proofs of possession in one batch,
and the order of every Ed25519 key, takes another 107 ms. Both are minima from `examples/unit_costs.rs`, development profile, loaded machine.

| Option | Consequence |
| --- | --- |
| Everyone checks | Adds 107 ms to each command, against a commit latency near 270 ms. |
| Clients cache "checked" by file hash | More state, and no more safety than the next option. Not built. |
| **The administrator and each node check; clients rely on the administrator's signature** | 120 nodes starting on one machine spend about 13 core-seconds (computed). |

A rogue key needs the administrator's signature to enter the file, and an administrator who signs carelessly could as well list 80 keys of one
attacker. The nodes' check keeps such a file from ever running. The price is that `Cluster::verify_keys` is a separate call, which a caller can forget.

BLS keys are stored uncompressed, since decompression takes a square root per key (not measured). ZIP-215 accepts keys of small order, under which anyone
can sign. An all-zero placeholder is such a key, so `verify_keys` refuses them.

A file must be signed by its own administrators as well as the previous epoch's. Otherwise a client that starts from a later epoch's file could not detect an edit.
