# Fair limits instead of fixed ones

**Problem.** Every limit of the server was first come, first served. Reported on `74aeff0`: 3,100 idle TCP connections per node failed every write, one credential
could hold all connections and block its own revocation, and 256 idle HTTP connections blocked next-hop reports. At `ulimit -n 384` the reserve was 384, which left
no connection. By reading, the same held for subscriptions, transfers, reads, request and response memory, and the FIFO queues of key exchanges and chunks.

| Option | Assessment; only the last was built |
| --- | --- |
| A cap per address and per credential | A gateway or a testnet has thousands of connections with one of each. A cap that admits them protects nothing. |
| Reserved slots for administrators | The server learns who connects only after the handshake, and writers stay locked out. |
| Shorter timeouts | A client that reconnects keeps its slots. |
| **One max-min fair budget type for every limit** | No tuning. It does nothing until a limit is reached. |

The unit of eviction is the connection, because only closing it frees the bytes inside HTTP/2. Calls and bytes count in steps of 4 and of 16 KiB per connection, so that most
calls take no shared lock. Connections before and after their `ClientHello` have separate budgets: in one, silent connections would evict a handshake within its round trip.
Eviction is asynchronous, so a semaphore also bounds the open descriptors; otherwise a flood could make storage fail with `EMFILE`.

**Measured** on 4 nodes, a development build, 8 cores at load average 42 to 64. Closed connections were reopened at once. Five `route add --node 0` per row:

| Connections to node 0 | Handshake budget | Writes that succeeded |
| --- | --- | --- |
| 3,100 idle, from the writer's address | 2,484 | 5, in 0.32 to 0.57 s |
| 6,000 idle, from the writer's address | 4,096 | 5, in 0.50 to 0.59 s |
| 6,000 that stall after `ClientHello`, from another address | 4,096 | 5, in 1.49 to 1.78 s |
| 3,100 that stall after `ClientHello`, from the writer's address | 2,484 | 0 |
| The same | 4,096 | 2 |

The first split of descriptors gave handshakes an eighth each and left 5,688 of 20,000 unused, so they now get the spare ones. The last two rows remain a limit: before its
certificate, a client differs from a flood only by its address, so it waits behind that address's key exchanges. Serving the newest first would only make that a lottery, and was not built.
