# 372: Congestion control without slow start

**Problem.** The mesh had a fixed window of 3 MiB, because Cubic delivered 19% of the load at 1% loss (entry 005). Behind a slow link it kept sending at that rate.

All figures are from `mesh/path_tests.rs`: real links and QUIC connections in virtual time, with a round trip of 180 ms and the testnet proxy's 100 ms drop-tail queue. Each
is one run. "Before" is the new code with each change switched off, except the stream limit and the proposer's receive window. The Stream backlog limit was 8 MiB in the other runs. That broke the memory bound of the stalled-reader test, so it is now 6.75 MiB.

## Slow links

Stream and Bulk messages each offer three times the link's rate. An unqueued control message takes 90 ms, and one behind the full queue 190.

| Mbit/s, connections | Payload / link rate: first 3 s | Next 15 s | Datagrams dropped | Control p99, ms |
| --- | --- | --- | --- | --- |
| 5, 1 | 35% → 82% | 89% → 96% | 77% → 2% | 601 → 191 |
| 20, 4 | 32% → 86% | 85% → 96% | 71% → 1% | 773 → 189 |
| 100, 1 | 88% → 94% | 91% → 97% | 0 → 0 | 95 → 120 |
| 100, 30 | 20% → 91% | 101% → 97% | 39% → 0 | 1,416 → 184 |
| 100, 225 | 11% → 71% | 80% → 89% | 83% → 5% | 2,992 → 549 |
| 20, 225 | 3% → 8% | 4% → 62% | 95% → 18% | 3,178 → 1,273 |
| 50, 2, with a queue of 10 ms | 80% → 56% | 71% → 75% | 49% → 11% | 315 → 310 |

The 101% includes messages that were mostly sent in the first 3 s. Every connection here starts with 3 MiB of credit, which overstates the first burst "before" with 30 or more connections.
**The last three rows miss 90%.** With 225 connections the minimum windows nearly fill the path or exceed it, and messages reach their 5 s timeout.

| Option | Assessment |
| --- | --- |
| quinn's BBR (reasoned) | Starts slowly, and estimates bandwidth from connections that are mostly idle |
| Back off on delay alone (reasoned) | A longer route or a descheduled peer looks like a queue, and would throttle a healthy link |
| **Back off on loss above a tolerance that depends on the queue delay** | Chosen: 2% behind a queue, 10% without. The window starts at its maximum, and regrows while idle. |

Each change's own gain, by switching only it off. Where no case is named, it is 20 Mbit/s with 4 connections.

| Change | Without | With |
| --- | --- | --- |
| The congestion window | 55% dropped, control p99 500 ms | 1%, 189 ms |
| A control message interrupts a started stream | Control p90 256 ms | 187 ms |
| Control messages and pings may pass a full window | Control p99 223 ms | 189 ms |
| A congested backlog follows the delivery rate, instead of 32 KiB | Stream p50 1,399 ms | 740 ms |
| Flow-control credit is reserved for control messages (fast path, window of 120 nodes) | Control p50 170 ms, maximum 276 | 90, 90 |
| Only time declares a loss (5 ms of jitter, 15 MB/s offered) | 1.5 MB/s | 15.3 MB/s |
| Small messages are sent twice for 30 s after an isolated loss (1% loss) | p99.8 293 ms, 1.0 datagram per message | 90 ms, 2.0 |
| No early acknowledgment while messages arrive often (one every 2 ms) | 0.26 acknowledgments per message | 0.08 |

Each acknowledgment costs a system call and a wake-up of the peer. The reserved credit costs a flow-limited sender a sixteenth of its window and the acknowledgment delay.

## A new proposer

It sends 3 MB at once, then 15 MB/s. The old send window of 2 MiB carried 11.4 MB/s, and 9.0 at 1% loss. With 4 MiB all of it arrives, at a p99 of 164 ms, or 401 ms at 1% loss.

## Wrong guesses

- We took `send_fairness(false)` to affect only streams of equal priority. In quinn it also lets a started stream finish before one of a higher priority.
- We first reserved credit by limiting the lower classes to two congestion windows. With 30 connections control p99 stayed at 763 ms, probably because the flow-control window was the
  smaller one. quinn does not expose the remaining credit, so the receiver now announces its window.
- Some idle simulated links went down, which we took for a flaw of the simulation. quinn-proto 0.11.19 stops its acknowledgment timer when it acknowledges a handshake packet, and then
  acknowledged neither a message nor seven pings. One ping after the handshake restores the timer.

**Limit.** Only loss shrinks the window, so a router with seconds of buffer delays control messages by up to the send window divided by its rate.
