# Stalls on narrow links (K5)

**Found by** the stall tester (a model): on links of 2 Mbit/s, one request of 1.5 MB or one import stopped all commits for minutes.

**Cause.** A transmission that outlasts a term made no lasting progress, and each term added to the work.

**Fix.** Terms still fail while the links are full, but each byte that arrives now counts.

| Before | Now |
| --- | --- |
| The mesh discarded a stream message after 5 s, also in transmission | It keeps the oldest for 120 s, as for chunks, and discards only those behind it |
| Each new proposer sent all undecided bodies again | Only the first successor sends them, and no large request. Voters fetch what they lack. |
| Received bodies expired after 2 s, and a nacked one was dropped if the term had ended | They stay until the next adoption |
| A discarded copy used up one of a peer's two | Congestion without certificates renews one |
| The proposer's window counted updates, and neither `pending` nor running verifications | It counts bytes too, and both of these |

**Measured** in simulated time, as the longest wait of another operator, with 4 nodes (three seeds) and 10 nodes. The simulator's links now refuse and discard like the fixed mesh,
so the first column shows that the mesh fix alone is not enough. The protocol's changes were not measured one by one.

| Load | Mesh fix alone | All |
| --- | --- | --- |
| One request, 6 s of link time | 25, 32, 26 and 5 s | 5, 6, 5 and 11 s |
| An import, 12 s of link time at each of four nodes | No commit in 120 s (first seed) | 17, 12, 23 and 12 s |

**Failed attempt.** The first version sent no inherited batch again, and counted all verifications and `pending` against the announced requests of a new term. Under `collude` at 4,000 requests/s on 0.8 cores,
two of four seeds then failed 214 and 1,274 updates, against none of five before. Sending every batch again once, also large ones, removed that but gave waits of up to 19 and 34 s above.

**Not fixed: sustained overload** (entry 483). It now reproduces in simulated time: `simulate-load healthy --nodes 8 --rate 6000 --link-mbit-s 2 --gateways --duration-s 16`, where the links carry about
2,300 requests/s. One run each, and none is kept:

| Variant | Receipts/s | Term changes |
| --- | --- | --- |
| The fix above | 418 | 13 |
| A: no announcement over a congested link, or by a congested proposer | 928 | 13 |
| C: a backoff once f + 1 links have been congested for 750 ms | 963 | 15 |
| A and C | 909 | 14 |
| A and C, and no own complaints during a backoff | 1,028 | 7 |

The previous release gives 896 and 15, but its simulated links refuse and discard less. Most terms end by an overdue request, and the ingress minimums admit 16 s of link time. On real processes, 16 nodes
on such links also failed 50,295 updates, at a load average of over 100. `keep_throughput_under_sustained_overload_of_links` is the expected failure.

The command of entry 483 on 32 vCPUs, with both builds side by side, failed 101,666 and 89,027 updates with the fix, and 115,735 and 124,844 with release 0.3.0 (seeds 1 and 2, at 2 and 16% steal).

**Cost.** After a change of proposer, a region that lacks such a batch needs one fetch. The smallest window holds 700 KB, which slows the start of an import with over 16 bytes per route.
Neither was measured on real processes. A peer that stops reading holds one stream message for 120 s. The ingress windows and the clients' credit still count updates, since cost is part of the API.

**Tests.** `narrow_links.rs` in the simulator, and `deliver_stream_message_that_needs_longer_than_send_timeout`.

## A second attempt at sustained overload

We counted bytes by message in the expected failure (4 nodes, 1,500 requests/s, links of 62 KB/s). The first term ends after 750 ms, before any voter has a congested link.
Each ingress then forwards its whole backlog, up to 145 KB, and the nacks wait behind it or are not sent. From then on terms end without a certificate.

| Variant, one run each | Receipts/s | Term changes |
| --- | --- | --- |
| None | 46 | 8 |
| No complaints about overdue requests at all | 132 | 8 |
| A tick of Δ during congestion | 53 | 9 |
| Also no announcements or such complaints for 2 s after f + 1 congested links; for 16 s | 162; 193 | 9; 8 |
| Also the smallest ingress windows, and a sixteenth of the proposer's | 51 | 8 |
| The proposer takes only nacked batches while congested, with the hold of 2 s | 52 | 8 |

The test needs 450, and none is kept. Congestion is reported after the bytes are queued, so every such rule comes too late. A fix needs a limit on the bytes that an ingress has forwarded and not seen proposed.
