# Keep QUIC connections through a cut

**Problem.** Traffic must flow within about 0.7 s of a heal, after a cut of any length. Entry 005 measured up to 115 s for a kept connection (exponential
backoff) and 0.45 s for a new one, and chose to dial again.

| Option | Assessment |
| --- | --- |
| Close after a timeout, dial at a short interval | Reasoned only. Every attempt costs a key share and a 1,200-byte packet. A half-and-half heal at 120 nodes is 3,600 handshakes at once. A false timeout on a loaded machine starts handshakes, which add load and cause more false timeouts. |
| Close, send cheap probes, dial on a response | No cost during the cut, but the same storm at the heal. Measured at 180 ms round trip: 457 to 461 ms from the first probe until both ends are connected, plus the probe interval and the message's own trip. |
| **Keep the connection, probe, resume** | Chosen. Backoff delays only retransmission: a new ping leaves at once, and its acknowledgment resets the backoff. |

The asynchronous `quinn` API has no ping and no way to share its socket with other datagrams, so the mesh drives `quinn-proto` directly.

**Design.** A message unacknowledged 200 ms past the round trip triggers a ping every 125 ms. After 1 s the link is down: its backlog is discarded, and only
probes of at most 35 bytes are sent, since pings would grow QUIC's table of sent packets for the whole cut. A probe carries a nonce and a session id exported from TLS. An
echoed nonce with the same session id resumes the link. A different id means that the peer restarted, and starts a handshake. A one-way cut never
produces an echo, so it causes neither handshakes nor flapping.

**Measured.** Two meshes behind a forwarder with 180 ms round trip, development build, shared machine. Cuts in both directions and in each one, repeated on one
connection. No cut caused a handshake.

| Cut | Heal until new messages have arrived in both directions |
| --- | --- |
| 1 s | 101 to 192 ms |
| 1.5, 2 and 3 s | 192 to 491 ms |
| 10 and 25 s | 335 to 490 ms |

A shorter cut does not take the link down, so what matters is when a message lost in it arrives:

| Heal until retransmission arrives | 300 ms cut | 700 ms cut |
| --- | --- | --- |
| QUIC's own backoff | 595 to 812 ms | 319 ms to over 2 s |
| Ping while no acknowledgment at all has come | 274 to 677 ms | 279 to 908 ms |
| Also time pings by the minimum round trip, and reset an estimate inflated by 100 ms instead of 750 ms | 302 to 681 ms | 277 to 883 ms |
| **Ping while the oldest message is unacknowledged** | 300 to 474 ms | 271 to 382 ms |

**Wrong guess.** The slow cases of the second row were mostly one-way cuts, and I blamed an inflated round-trip estimate. The third row shows no gain. The
last row points to the real cause: the first acknowledgment after the heal stopped the pings before the lost message was declared lost. The reset stays for peers that resume
from a pause, whose late acknowledgments give samples of many seconds; that gain is reasoned, not measured.
