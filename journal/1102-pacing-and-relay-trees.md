# Pacing, and views in a relay tree

**Problem.** With 334 subscribers the pacer released a view every 83 ms. With 1,000 subscribers of routes that do not compress, two threads had to encrypt 2.7 GB/s, and the p99 was 9.4 s.

**A send has no hot spot.** It costs 33 to 42 µs: a third in the kernel, and the rest spread over tonic, hyper, h2 and rustls with no function above 5%. So latency costs processor time in proportion, and the pacer decides the trade.
A fixed short interval would take cores from commits on a busy machine. The pacer therefore measures how long subscribers take to run after a release, and lengthens the interval from 50 µs per subscriber to the former 250 µs as that grows.

`edge_benchmark`, 2 million prefixes, 20,000 updates/s in 100 views/s, 32 EPYC cores, steal at most 0.4%, three runs each. The delays start before the view is signed, so they include about 3 ms that a node spends before it publishes.

| | `aa67be0` | `4cac27e` |
| --- | --- | --- |
| 334 subscribers: p50; p99 | 53 to 54; 96 to 99 ms | 16.5 to 19.2; 29 to 35 ms |
| Their server's cores | 0.16 to 0.19 | 0.61 to 0.62 |
| 1,000 subscribers, eight random IPv6 next hops: p99; cores | Not run | 146 to 154 ms; 4.0 to 4.4 |
| Each further level of a tree, p50 | 2.4 to 4.5 ms, in two runs | 1.9 to 2.6 ms |

At a load average of 150, the same pacer fell back to 0.24 cores and a p50 of 69 ms. The shorter interval and the eight threads were not measured apart.

**A relay forwards before it syncs.** The sync exists so that the relay's own reads never go backward. A subscriber refuses a lower height by itself, so the publisher has one view for subscriptions and one for reads.
The certificate and the table are also verified side by side; both builds have that. On this machine's fast disk the gain is within the noise. It is the duration of two syncs on any other.
One of the three tree runs of `aa67be0` printed nothing within its 30 s. The cause is unknown; 21 runs of `4cac27e` finished.

## A relay's cores: a miss

| Views/s | Cores |
| --- | --- |
| 100 | 0.34 to 0.40 |
| 30 | 0.15 to 0.18 |

In a profile at 80 views/s, the pairing is about 58%, the join and the difference 25%, and the syncs 10%. The join follows the updates, and is about 0.08 cores at any view rate.
So 0.15 cores need at most 30 views/s, which would add 12 ms at the median to every relay. I kept the latency. A node with 334 subscribers releases about 55 views/s.
