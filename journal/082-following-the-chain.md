# 082: How clients, relays and nodes learn of an epoch

**Problem.** Node indexes, TLS pins and certificate keys all belong to one cluster file. A healthy cluster should pay nothing for the possibility of a change. All options here were reasoned about, not measured.

- Polling costs every subscriber calls for ever. Instead, a certificate of a later epoch makes the client fetch the files from the server that sent it, so a liar only wastes its own attempt.
- That signal fails if all known nodes were removed. A removed node therefore keeps serving cluster files, and a client asks 4 nodes after a failed operation, at most every 200 ms.
- Swapping the cluster inside a live client would change indexes under running calls. Each epoch gets a successor client instead, and a call ends in the epoch in which it began.
- The mesh refuses other epochs: the cluster hash is in the ALPN name, and the epoch in each probe, because a failed handshake would delay the next by at least 600 ms.
  So a node with a stale view asks one peer per second over gRPC, with its identity key as the credential.
- Servers restart in each epoch. That costs every client a reconnect, but it is the simplest way to make a revocation end existing connections.
