# Stalled handshakes from a writer's address

**Found** by the author of the server's limits (a model), in entry 330. We repeated it with 6,000 connections from the writer's address, which stall after their `ClientHello`
and reopen at once: 0 of 5 writes succeeded. With 3,100, all did.

**Cause.** Before its certificate, a client differed from the flood only by its address. It waited behind the flood's key exchanges, and was evicted meanwhile.

**Fix, in part.** The Rust and Python clients offer an ALPN name that is the hash of `cluster_id`, which no unauthenticated port reveals. Such handshakes form their own group
in the budget and in the queue of key exchanges. With 6,000 connections, the three writes that ran wholly inside the flood then succeeded in 2.2 to 3.1 s, at a load average of 80.

**Still open.** The name is not encrypted, and a revoked client knows it. A flood that offers it is again indistinguishable, and so is a client that omits it, such as a generic tool.
Any proof in a first message can be copied by someone on the path, and verifying a signature there costs about as much as the key exchange that it would protect.
All clients also share the kernel's queue of connections.

**A failed attempt** (a model). Evicting the most recently active handshake only moves the failure: the server sees the same messages whichever of them is the client's,
so for each order of eviction some position of the client loses. The test now tries every position. Session tickets could distinguish a returning client cheaply, but not a command's first connection.

**A second fix, also in part** (a model). Clients also offer their credential's fingerprint. A server remembers the credentials that have completed a handshake, across epochs,
and gives each its own group below the address. Unknown names share one group, so inventing them gains nothing. A group above the address was rejected: relays show their
certificates to anyone, and a flood with many such names would have evicted clients of other addresses.
With 6,000 connections that offer the cluster's name and random fingerprints, a writer that had connected before succeeded in 0 of 5 writes before, and 5 of 5 after, in 1.1 to 1.4 s at a load average of 22.
At one of 90, two of five exceeded the client's 2 s for a connection. A credential's first connection still failed in 5 of 5.

That case needs a certificate and a signature in the first message. We did not build it: the server would verify both before any queue, so the flood would slow the accepting of all addresses.

**Cost.** 163 more bytes in each `ClientHello`, which identify the credential to an observer. 16 bytes of server memory per credential. Earlier servers ignore the names.

**Tests.** `keep_handshake_beside_flood_without_cluster_file`, `keep_handshake_of_known_credential_beside_flood_with_cluster_file`. `keep_handshake_beside_flood_with_cluster_file`, a first connection, is expected to fail.
