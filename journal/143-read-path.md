# Reads with proof per core

**Problem.** `scripts/benchmark operations` on 32 vCPUs, with 2 million prefixes, gave 18,060 and 18,482 reads/s per core at one prefix per call. The target is 50,000.
At 100 prefixes per call it gave 343,000 and 376,000, so a proof costs under 3 µs and a call over 50 µs.

**Profile.** It is flat. Of the reader threads' time, the kernel has 19%, `h2` 16%, the allocator 13%, the trie 13%, copies 10% and TLS 4%. The source of `h2` and `hyper`
showed two costs that we could remove:

1. `h2` flushes after every data frame above 256 bytes, so each proof is a system call. `BatchedStream` leaves the records in the TLS buffer and flushes once per poll.
2. Each call was a task. Two reader threads then contend for the connection's lock, and wake its task after each response. Now one task runs a connection's reads.

**Measurement.** One binary without link-time optimization ran each variant on one of four nodes, with 100,000 prefixes and 256 calls in flight, on the shared 8-core machine.
Each figure is one run.

| Variant | Reader µs per read, load average 30 | The same, load average 8 to 11 | Reads/s per node core, load average 8 to 11 |
| --- | --- | --- | --- |
| Before | 36.9, 35.9 | 64.0, 60.4 | 14,968, 15,881 |
| One flush per poll | 34.9, 36.0 | 49.9 | 18,378 |
| One task per connection | 38.3, 39.0 | 49.9 | 19,477 |
| **Both** | 39.7, 39.0 | 40.2, 41.8 | 22,665, 21,894 |

**Wrong conclusion.** After the first column we dropped both changes as useless. We had assumed that CPU time per operation does not depend on other load. But a starved
thread probably finds many calls waiting and no second thread to contend with, so overload had already done the batching. With free cores, each change saves a fifth, and both a third.

**Result.** The target is still missed at one prefix per call, and met seven times over in batches. What remains is spread over the gRPC stack. A streaming read call would avoid
the headers, trailers and stream state of each read; it was not built, since it adds to the API what a batch already gives. The gain applies to concurrent calls on one connection,
whose small proofs now share one thread.
