# K21: Rotating all node keys stranded relays and clients

**Found by** the epoch tester (a model). Relays kept withdrawn routes, and writes failed with `UnknownIssuer`.

**Cause.** Cluster files were fetched only over connections that pinned a known key.

**Fix.** The files authenticate themselves. When a node presents another key, the Rust client fetches them from that address over a connection that accepts any key and carries nothing else. Nodes and the Python client poll that way.

**Cost.** Whoever holds a node's address sees the client's certificate. Clients of earlier releases are still stranded.

**Test.** `follow_rotation_of_all_keys`.
