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

## Allocations

A second series on such a machine, with one binary per variant. The machine's speed drifted by a quarter, so only the first two rows, which ran in consecutive pairs, can be compared.
No change has a gain of its own that exceeds this noise. Together they gained 5 to 15% in each pair for one prefix, and nothing for longest matches.

| Variant | One prefix | One longest match |
| --- | --- | --- |
| The kept changes above | 46.4, 46.1, 40.6 | 41.5, 43.1, 36.7 |
| **With all three below** | **49.2, 52.9, 42.6** | 39.9, 46.3, 34.9 |
| Smaller futures per call | 45.9, 42.9, 39.8 | 36.8, 35.8, 34.4 |
| A proof is encoded without a reallocation | 58.2, 44.0, 41.3 | 52.2, 36.6, 37.7 |
| Responses share TLS records | 52.6, 42.4, 42.7 | 50.3, 38.7, 39.1 |

## Result and roofline

The rate has doubled, and its median of 49,200/s is just below the target. The client's one connection offers only 19,000 to 24,000 calls/s, so the node is half idle.
A profile of the node before the second series, on the loaded 8-core machine:

| `h2` | Allocator | tonic, hyper, `http` | Kernel | Trie | Copies | tokio, futures | TLS | Consensus signatures | Other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 26% | 13% | 12% | 12% | 11% | 7% | 6% | 4% | 2% | 7% |

A proof of 1,359 bytes takes 1.4 µs in a tight loop, which is 700,000/s. With encryption, copies and the kernel, a prefix costs 3.4 to 4.2 µs in calls of 100. So about 250,000/s is the limit for
a call that costs nothing, and a gRPC call costs the other 16 µs: six HTTP/2 frames, three header maps, and the state of a stream. Not tried: another allocator, which entry 009 rejected for its memory, and a streaming read call.
