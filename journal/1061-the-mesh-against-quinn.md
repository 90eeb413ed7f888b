# The mesh against quinn's source

**Problem.** A reading of `quinn-proto` 0.11.19 and `quinn-udp` 0.5.16 found thirteen places where the mesh assumed something else than the library does. Also, a policer dropped 64% of the bytes
between nodes. Both matter more once every node pushes data and periodic reports to every other.

Unless stated, figures are from `mesh/path_tests.rs`: real connections in virtual time, with a round trip of 180 ms. "Before" is the new code with that one change reverted.

## Fixed

| Mismatch | Fix | Before | After |
| --- | --- | --- | --- |
| Each increase of the receive window adds credit, although an earlier decrease is not repaid | `ReceiveCredit` tracks the debt, and grows the window only as reads repay it | 34 MB of credit after ten unused grants | 3 MiB |
| No acknowledgment leaves while other data waits for the congestion window | A due acknowledgment bypasses the window, at most eight times per tick | Up to 132 ms late | At most 60 |
| The queue detector counted the acknowledgment delay | It uses QUIC's smoothed round trip, bounded by the newest sample. Each link of a broadcast reads the clock. | Needed for the next row | |
| A third of all datagrams only acknowledged | The delay is 60 ms instead of 25, so a message of the other direction carries the acknowledgment | 632 datagrams for 435 messages, about 50 ms apart each way | 447 |
| Without a grant, a peer's window is 140 KB at 120 nodes, or 0.63 MB/s | Peers that have just sent a quarter of that divide 8 MiB among them, with at most 3 MiB each | By calculation, 15 round trips for the largest request | 2 |
| A class stopped opening streams when all classes together had as many as its limit | Each class counts its own | No bulk message beside 2,000 small ones per second | No delay |
| Timers ran up to 20 ms early while a credit frame was unacknowledged | Only with nothing in flight, when the timer can only be an acknowledgment's | Not measured | |
| Failed sends counted as sent, and one `EINVAL` disabled segmentation offload for good. A blackhole route to one peer causes that. | `peer_unsent_datagrams`, a log line, and a new attempt after 10 s | | |
| `path_changed` made a queue's delay the minimum round trip | Timeouts use the congestion controller's minimum | Not measured | |
| A stream's window was smaller than the largest message | 5 MiB. Streams are read at once, so this holds no memory. | | |

The debt is only an upper bound: a reset stream repays it too, and the library does not say by how much. The first version could therefore close a window for good. It now reopens to at least 32 KiB, and
the reads that follow correct the estimate. The first acknowledgment fix also failed in some runs: quinn skips a packet number at random, and after such a gap it sets no timer. The link now has its own.

The longer acknowledgment delay adds 35 ms to the probe timeout, so a lost last packet is resent that much later. A flood's windows are at most half as large again, and eviction bounds its memory as before.

## Harmless

| Finding | Why it stays |
| --- | --- |
| Only time declares a loss, but every gap is acknowledged at once | The time threshold starts only when a later packet is acknowledged, so the early acknowledgment is what keeps retransmission at 9/8 of a round trip. A packet threshold cost nine tenths of the rate under reordering (372). |
| Bursts of up to 256 packets | That is 300 KB, and only inside a region. A new proposer needs its full rate at once. |
| ECN and persistent congestion are ignored | Packets are not marked as ECN-capable, so routers drop them instead. A path that delivers nothing for 1 s takes the link down, which discards its backlog. |
| Datagrams have 1,200 bytes | 1,452 would save under 1% of the bytes. Discovery would add probes to 7,140 connections, and a failure mode. |
| The receive buffer is below 64 segments | A UDP datagram's length has 16 bits, also after coalescing |
| A message needs a stream, and a class has 384 | That is 2,100 messages/s to one peer at 180 ms, several times what a tick allows |

## Behind a policer

Without a queue the window had a floor of 48 datagrams, and fell by at most half per signal, from 6 MiB. Now the floor is 3 datagrams, and a second signal within four round trips goes straight to what
was delivered. The first still only halves, because it may be a short cut. Growth starts at 4% per round trip instead of 25%, and rises to 50%.

The fraction of datagrams dropped, in the first 5 s and in the next 20 s, with three times the rate offered:

| Mbit/s, bucket, connections | Before | Floor and second signal | Also slower growth, up to 25% |
| --- | --- | --- | --- |
| 2, 1 s, 1 | 69%, 32% | 35%, 30% | 29%, 16% |
| 2, 50 ms, 1 | 75%, 36% | 41%, 26% | 38%, 17% |
| 20, 20 ms, 4 | 67%, 16% | 32%, 17% | 30%, 8% |
| 20, 100 ms, 30 | 80%, 54% | 42%, 29% | 37%, 20% |

With that limit of 25%, 2 of 25 runs regained the full rate too late after congestion, so it is 50%. Four real nodes behind nftables policers of 2 Mbit/s lost 23% and 30% of their bytes during an
import, instead of 64%, and sent 38 MB instead of 74. The import took as long.

That was not enough: three more runs lost 22%, 31% and 34%, and the limit is a third. The window grew back between the bursts of successive terms. Now a repeated signal without a queue marks the path as
policed for 10 s. Meanwhile every signal counts as repeated, and the window grows only to a multiple of what a round delivered. Bursts of 700 KB every 7 s lost 59% before, and 31%, 24% and 16% with a multiple
of 2, 1.5 and 1.25. We chose 1.5, since 1.25 also cost a quarter of the rate at 10% random loss. Five runs on real nodes then lost 22%, 22%, 22%, 26% and 29%.

**Cost.** Random loss above the tolerated 10% now slows a connection more. Of 508 KB/s offered, 15%, 20% and 30% loss leave 198, 101 and 57 KB/s, instead of 501, 336 and 248. Control messages bypass the window.
One burst of 1.5 MB into a policer still loses 65% (84% before), since it has left before the first acknowledgment returns.

## The cost of a small message

One mesh with 119 real peers on loopback broadcasts 150 bytes every 50 ms, and each peer sends it as much at a random phase. The round trip is under 25 ms, so acknowledgments have their own
datagrams here. Cores of the mesh thread and of the inbox's consumer, in a development build on a loaded machine, one run each:

| Variant | Mesh | Consumer | Consumer's wake-ups/s | Median delay, ms |
| --- | --- | --- | --- | --- |
| Before | 0.298 | 0.034 | 1,390 | 0.35 |
| The thread sleeps until 1 ms after its last wake-up | 0.210 | 0.009 | 729 | 1.0 |
| Until 2 ms | 0.204 | 0.010 | 414 | 2.0 |
| **Over 1,000 wake-ups/s, only received datagrams wait, for up to 1 ms** | 0.243 | 0.023 | 837 | 1.1 |
| Four messages of 150 bytes instead of one; one of 600 bytes | 0.329; 0.312 | 0.042; 0.037 | | |

The chosen variant gains less than a plain sleep, but it never delays a send, and a node with less traffic pays nothing.

Two ideas were dropped. The last row shows that putting several messages into one stream would gain 5% at most, since they already share a packet. And `sendmmsg` took 3.6 µs per datagram in a C program, against
4.6 for `sendmsg`: 0.005 cores at this rate, for which we would have to replace `quinn-udp`'s send path.

**Open.** `back_off_behind_policer` is not deterministic, since QUIC draws its own random numbers. In 7 of 1,000 runs a connection got less than three quarters of the policed rate. The test is unchanged.
