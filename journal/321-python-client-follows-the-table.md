# The Python client: hostile replies, epochs and the whole table

**Problem.** One node's malformed reply ended a call without failover, each epoch change stopped the client, and it could not list or watch.

**Failover.** The client listed the exception types of a failed call. grpclib's source shows that a reply can also raise `AssertionError` (no message, or a short one),
`NotImplementedError` (the compression flag) and `KeyError` (no `:status`). A longer list would miss the next one, so any exception of a node's call now
fails that node. grpclib also has no limit on a message's size. Its only hook runs after buffering, so the client wraps a private read method; a test guards that.

**Return to the region.** Retrying the own region with real calls costs 500 ms for each silent node. A background probe costs the caller nothing. It demands the
client's highest height, so a region that is reachable but cut off does not attract calls.

**Watching.**

| Option | Why not |
| --- | --- |
| Verify each delta's records with `GetEntries` | Proves every reported change, but not that none is omitted |
| Bind the Rust trie | The client would stop being an independent check of the formats, and would need a compiler |
| **A trie in Python, root compared at each view** | Chosen |

**Heights.** A fresh read at each start would make reads monotonic without a file, but a minority region could then not read at all. The client shares the Rust
client's height file, and needs a fresh read only after that file is lost.

**Measured** once, in CPU time of the client, with 4 nodes on a machine whose load average was about 50:

| Operation | CPU time |
| --- | --- |
| `read_table`, 1,062,046 routes | 8.0 s, 186 MiB resident |
| `iter_routes` over them | 9.3 s |
| Join of 20,000 scattered changes into that table; with their decoding as `changes` | 0.95 s; 1.5 s |
| 200 concurrent `submit_changes` calls of one change | 915 ms |
| 200 concurrent `submit_change` calls | 25 ms |

So a Python watcher follows about 13,000 scattered changes per second at most, which is below the peak load. Beyond that it falls behind, and its age shows it.
