# Releasing every view

**Problem.** At Peak the p99 to a relay was 72 ms above the commit's, of which the network needs 30 ms.

**Cause, by reading.** The server paused 30 ms after each release, however few subscribers it had. It asked for one view 7.5 ms before the pause ended, so a certificate that
came just after that request waited 37.5 ms, plus two timer roundings. The floor of 30 ms (journal 122) was meant to spare relays. But a follower already merges
all updates that have arrived and verifies only the last certificate, so a slow relay paces itself.

| Option | Assessment; only the last was built |
| --- | --- |
| Send the delta before the certificate | Saves only the encoding and join of one proposal's records. Relays would hold unverified data. |
| Release before the node's fsync | Saves one fsync, but a node would serve a view that it can forget. |
| A request field with which a relay opts in | I first assumed that released relays would fall behind. They merge updates too. |
| **No floor; a token bucket at 0.25 ms per subscriber** | Up to 40 subscribers get every view at a tick of 10 ms. 330 still get one per 82 ms. |

While subscribers wait, publishing a view requests the next one, on the same thread. The price is a pairing and an fsync per view, instead of per 30 ms, on a relay whose node has few subscribers,
and on that node if no writer waits there.

**Measured**, but only on 8 cores at load average 43 to 50, where a commit took 620 to 940 ms: 8 nodes, 8 relays, 300 requests/s for 12 s, two alternating runs.
The new code was a development build. These runs show the direction only.

| Relay minus commit | p50 | p99 |
| --- | --- | --- |
| `74aeff0` | 34, 48 ms | 73, 218 ms |
| Every view | 14, 5 ms | 50, 43 ms |
