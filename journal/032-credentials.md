# TLS identities and revocation

**Problem.** A client without a credential must neither read nor write, and a client must know which node answered, since it counts distinct refusals.

**Choice.** A node presents a self-signed certificate of its identity key, which the cluster file pins, so there is no second list of nodes to keep in step.
Clients and relays present X.509 credentials from an authority in the cluster file: listing 40,000 relays' keys there would make each new relay an epoch change.
Raw public keys (RFC 7250) were rejected so that ordinary gRPC tools can connect. These options were reasoned about, not measured.

**Wrong first design.** The cluster file first revoked a credential by the hash of its certificate. The authority signs with ECDSA, and the holder can turn
a signature (r, s) into the equally valid (r, -s), which changes that hash. Revocation now names the hash of the subject's public key.

**No session resumption**, because a resumed session skips the certificate check. **No expiry**, because a relay with a wrong clock must still forward.

**Reporting a rejection.** In TLS 1.3 the client finishes its handshake before the server judges its certificate, so the gRPC call sees only a closed
connection. Waiting for the server's first bytes would add a round trip to every connection. Instead, when the first call on a connection fails, the client
opens one more connection and reads the TLS alert. That turns `unavailable` into `unauthorized` at no cost on the normal path.
