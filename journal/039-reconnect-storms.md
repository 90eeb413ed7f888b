# A reconnect storm did not converge

**Problem.** Only 238 to 519 of 1,000 simultaneous subscribers had connected in journal 035, which blamed the benchmark for not retrying. Real followers
retry, and did no better: it was a product bug with two causes.

1. The server ran up to 1,024 handshakes in arrival order. Once that queue is longer than the client's 2 s timeout, every key exchange is for a client
   that has left, and the retries keep the queue full.
2. Every handshake used P-384. A comment in the code said X25519, but the library lists P-384 first. A profile of 1,000 subscribers reconnecting to a
   restarted node had its multiplication as the top symbol at both ends. The mesh uses the same provider.

`taskset -c 6,7 edge_benchmark --prefixes 20000 storm --subscribers 2000`: server and followers share two cores of a machine at load average 24 to 65,
with 20,000 updates/s, and the client and server crates unoptimized. One run each.

| Key exchange | Queue | Subscribed | Failed handshakes |
| --- | --- | --- | --- |
| P-384 | No timeout | 9 after 40 s | 12,735 |
| X25519 | No timeout | 1,643 after 40 s | 9,402 |
| P-384 | Bounded | All in 18.2 s | 5,817 |
| **X25519** | **Bounded** | **All in 12.9 s** | 4,252 |

A cheaper handshake only moves the point of collapse. The bounded queue removes it: at most 8 key exchanges start per pass over the reader threads' run queue,
so started handshakes finish first, and one that has waited 1 s is closed before any cryptography.

**Writers.** A server cannot tell a writer from a reader before the first call. Options, reasoned about and not measured:

| Option | Objection |
| --- | --- |
| All handshakes on the reader threads, as before | A writer's first connection waits behind a storm, at low priority. |
| All on the writers' runtime | A storm delays receipts. |
| All on one thread of normal priority | Writers still queue behind readers, and a storm competes with votes. |
| **Followers offer an extra ALPN name, and only their handshakes go to the reader threads** | It is voluntary. Unmarked handshakes get one thread of their own, and have no queue timeout. |

My first version also accepted connections on that thread. Every socket would then have depended on its I/O driver, so accepting stayed on the writers' runtime.

**Lightweight subscribers** run 1,000 to a single-threaded process, since each may hold 16 sockets during a search and a process has 20,000 descriptors. They share
one certificate cache. With 4 nodes at load average 35, 1,000 of them took about 0.45 cores for 10,000 views/s. The cost follows views, not updates.
