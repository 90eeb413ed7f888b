# Fan-out without queues

**Problem.** One node must serve 1,000 relays at 20,000 updates/s on 2 cores, and a relay that stops reading must cost no memory.
The options below were reasoned about, not measured against each other.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Pacing | Every view: up to 100,000 TLS writes per second at 1,000 relays, and a pairing per view at each relay | The newest view, at most every 100 ms, and at once after a quiet period. That is 100 ms of the 240 ms between commit and the 500 ms target. |
| Slow subscribers | A channel each, which grows or disconnects | No queue. A message is built when HTTP/2 can take it, from the subscriber's height. `TCP_NOTSENT_LOWAT` keeps the kernel from becoming the queue. |
| Message size | One message per delta. tonic's encoder copies it into a buffer per stream (read in its source), so a 4 MB burst would take 4 GB at 1,000 relays. | Parts of 16 KB, sliced from one shared encoding |
| Ownership | A strong reference per subscriber: 1,000 stalled ones could pin 1,000 merges | A weak reference into a 32 MiB cache. After an eviction the delta restarts at offset 0. |
| Many laggards | One merge per distinct height | Join is idempotent, so any cached delta that covers the height and is within a factor of two in size is reused. Large merges run one at a time. |
| Publishing | A `watch` channel shared with readers: a descheduled low-priority reader that holds its lock blocks the voter | `ArcSwap` and a bounded queue |

**Checked by tests.** 20 subscribers cause one encoding per view, and views without subscribers cause none. A subscriber that stalls
through 80 views of 10,000 updates catches up in fewer than 40 updates, while another receives each view.

**A failed measurement.** The only three runs of `edge_benchmark fan-out` were on 8 cores at load average 55 to 60. They ended with 243, 519 and 238
of 1,000 subscribers connected, and gave no figures. The likely cause, not confirmed: 1,000 handshakes in 2 s on low-priority threads, against a 2 s connect
timeout, with no retry in the benchmark. It now connects one at a time. Cores, bytes per update and memory per subscriber are still unmeasured,
so 100 ms is a calculated default. If the cause is right, it also delays a writer's first connection on a starved machine, since a connection moves
to normal priority only at its first write.

**A later run** of a development build, on a loaded 8-core machine, served 1,000 subscribers on 0.61 cores, with 10.6 bytes of delta and certificate per update and
201 KiB per subscriber. The delay from view to subscriber was 149 ms at p50 and 600 ms at p99.
