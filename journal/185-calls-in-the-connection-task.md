# 185: Calls in the connection's task

**Problem.** A node answered 23,500 reads with proof per second and core at one prefix per call, which is 43 µs. The target is 20 µs. Entry 143 had concluded that the rest
was spread over the gRPC stack. But the largest symbol of a new profile was the kernel's task switch (9.6%), and the source showed three thread changes per read:
a writers' thread received the socket's event and woke the connection's task, which woke the task of the calls, which woke the connection's task. The two
tasks also moved the HTTP/2 state between two cores, which a profile shows as a slightly slower everything. The certificate was already encoded once per view.

## Options

One binary with a switch per change, on an idle machine with 32 vCPUs: 4 nodes, 2 million prefixes (1.06 million real), 256 calls in flight on one connection, every proof verified.
Thousand reads per second of the node's CPU time, in three runs of 1 s. No change gave 24.2, 21.8 and 24.7, and all changes 40.7, 43.4 and 45.5.

| Change | Alone | All but this one | Kept |
| --- | --- | --- | --- |
| The connection's task also polls its calls | 36.3, 31.3, 32.9 | 29.4, 34.8, 31.5 | Yes |
| `Views` calls bypass the axum router | 28.0, 25.6, 31.5 | 36.4, 40.2, 39.6 | Yes |
| Client: all futures of a connection in one task | 28.5, 27.0, 29.2 | 40.9, 41.7, 42.0 | Yes |
| The reader threads wait for their sockets' events themselves | 25.6, 26.5, 29.8 | 41.8, 39.7, 45.0 | Yes |
| `Repoll`: a task that wakes itself is polled again, without tokio's scheduler | 23.4, 24.8, 25.3 | 39.5, 41.4, 41.8 | Yes |
| Codec buffers start at 128 bytes instead of 8 KiB | 22.5, 23.2, 27.9 | 38.4, 40.8, 47.6 | Yes: the gain is within the noise, but it saves memory per open call |
| Poll each call once where hyper accepts it | 25.3, 26.8, 24.5 | 47.9, 42.8, 45.1 | No |
| Client: buffer writes, and flush from another task | 24.2, 24.3, 24.4 | 48.1, 50.9, 48.8 | No |

The previous client against the server with all changes gave 34.9, 38.9 and 37.7, so most of the gain does not depend on our library.

**Wrong guesses.** I expected the most from polling a call where it is accepted, while its request is in the cache. The profile still showed calls waiting, probably because hyper's
client sends a call's body only after its headers have left. The client's flush task was meant to join those writes, and cost a tenth instead.

**Cost.** One connection now uses one reader thread, where it could use two. Calls of 100 prefixes on one connection fell from 316,000 to 341,000 prefixes/s to 262,000 to 277,000,
at the same cost per prefix.
