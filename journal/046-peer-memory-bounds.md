# Bound real memory, and overcommit flow-control windows

**Problem.** 39 flooding peers may add about 15% to a node of 256 MiB, so under 1 MiB each. But a message may have 4 MiB, and 400,000 updates/s at about
20 bytes over a 180 ms round trip needs a window of 1.5 MB. Any peer can become the proposer or the busiest ingress.

| Option (reasoned, not built, except the last) | Why not |
| --- | --- |
| Static 3 MiB windows | 117 MiB for 39 peers, before partly read messages |
| Static 256 KiB windows | 1.4 MB/s per link; a 400 KB batch takes an extra round trip |
| Grant credit for each message's declared length | The sender reveals only one window of lengths per round trip, so a stream of mid-sized messages never speeds up |
| Lease a few large windows | QUIC cannot revoke credit. Taking a lease from an idle honest peer means closing its connection. |
| **Large windows for all; count and bound what is really held** | Chosen |

**Receiving.** The mesh reads all stream data at once and out of order, so QUIC buffers nothing and incomplete messages are counted exactly, gaps included.
A peer's window closes when 3 MiB of its messages wait for the protocol thread. That is the backpressure that an honest sender meets. Each peer has 64 KiB
reserved, the proposer 8 MiB, and all share 8 MiB more. Past that, one peer loses its backlog and gets a 32 KiB window for 250 ms, doubling up to 16 s.
39 peers can hold 8 MiB + 39 × 64 KiB = 10.4 MiB.

The evicted peer is the one with the highest usage averaged over about 8 s. Evicting the longest queue, as fq_codel does, is wrong here: 39 attackers at
256 KiB each would make every honest 1 MiB message the victim.

**A first version failed.** It kept a peer throttled until the peer had not filled its small window for 5 s. An import on 16 nodes at a load average near 50 evicted 184
messages of honest peers, which made me reread the rule: any single 32 KiB batch fills that window, so an honest aggregator would stay throttled for as long as the load lasted.
Only another eviction prolongs a throttle now, and the proposer is exempt.

quinn adds credit on each window increase without cancelling the debt of earlier decreases. A window that followed the queue length in steps would gain
credit whenever the queue oscillated around a step, so a closed window reopens only when the queue is empty.

**Sending.** Each priority class has its own backlog limit. It falls to 32 KiB while the class's oldest message is over 1 s old, and after 5 s the backlog
is discarded. A peer that stops reading holds about one second of its traffic for 5 s, then 32 KiB and one message per class. Lower classes also get less of the
send window (1, 2 and 2.25 MiB) and of the stream limit, since QUIC's stream priorities do not reserve either.

**Measured** (two meshes, 180 ms round trip, development build, shared machine): 40 KB arrives in 92 ms, 400 KB in 114 ms, and 4 MiB in 543 to 560 ms.

**Limits.** The congestion window is constant, because the send window is below the floor that entry 005 found necessary. An authenticated peer can still spend the mesh
thread's time on packets that carry no stream data.
