# A large request and a cut link

**Found by** the history tester (a model), in one run: no commit for 48 s, with links of 2 Mbit/s, one cut link, one node down, and a restart with a pending request of 1.5 MB.

**Cause.** An aggregator attached the request to its nack in every term, also for a proposer that had it. Each copy took 6 s and held up the next nack, so each proposer learned too late what it lacked.
Copies that went around the cut were also dropped on arrival, as older than `FRESHNESS_TIMEOUT`. That was our first guess, and its fix alone changed one of eight runs.

**Fix.** A nack only names a large request. A node keeps the bodies that it needs from a late envelope, since a body's id proves it.

| Variant, 16 simulated runs | Longest wait | Sum of the runs' longest waits |
| --- | --- | --- |
| Before | 62 s | 444 s |
| No large bodies in nacks | 40 s | 281 s |
| **Also bodies from late envelopes** | **28 s** | **255 s** |
| Also no fetch answers or nacks around a cut while any link is congested | 28 s | 255 s |
| Also nacks without bodies at the highest priority | 27 s | 260 s |

**A regression, found by reading before any run showed it.** The first version charged such a body to its forwarder's rate of nacked batches, which a faulty origin could thus exhaust. They now share a rate of their own (`charge_no_peer_for_late_envelopes`).
Keeping only the bodies that a proposal names gained nothing.

**Cost.** A proposer that lacks a nacked large request needs one more round trip. The request's own transmission, over up to four links, still stops other writes.

**Test.** `commit_after_large_request_crosses_cut_link`. Its first limit was three transmissions, which omitted the second link to a new proposer. It allows four.
