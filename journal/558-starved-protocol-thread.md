# A shortage of processor time ended honest terms (K58)

**Found by** matrix runs on hosts with much steal time.

**Measured** in `half-cores` (8 nodes, 4,000 requests/s, 0.4 cores): requests were over 1 s old and unproposed, while the proposer's verification queue was empty and its utilization read 0.3.
They waited in its inbox. The protocol thread had one share in about eight, and spent it on the signatures of 27 proposals per second. Its own clients were served first,
so the others hedged to it, and their calls took more of its cores.

**Fix.** The tick grows by twice a certificate's lateness instead of a quarter, still up to Δ. The `handshakes`, `api`, `admission` and `receipts` threads run at nice 5.

| Variant | Window in ms (term changes), seeds 1 to 4 |
| --- | --- |
| Before | 2,560 (3), 2,342 (3), 1,760 (1), 1,476 (1) |
| No complaints about overdue requests | 5,238 (0), seed 1 only |
| A backlog in the inbox counts as utilization | 3,064 (4), seed 1 only |
| Own requests wait for peers' messages; streams alternate with control messages | 2,408 (3); 2,520 (3), seed 1 only |
| Priority alone | 2,638 (3), seed 1 only |
| Tick alone | 2,208 (3), 1,838 (2), 1,320 (1), 1,576 (1) |
| **Both** | 1,438 (0), 1,502 (0), 1,110 (0), 1,246 (0) |
| Both, with handshakes at normal priority | 1,414 (1), 1,308 (0). One seed of the backlog test of entry 555 then had 2,036. |

**Wrong guess:** that the term changes caused the delay. Without them it doubled.

**Cost.** A certificate that is 50 ms later than 2 Δ gives a tick of 100 ms. Beside other busy programs, clients' calls get a third of their former share, and no longer outrank reads.

**Not fixed** with fewer cores: 0.35 give 1,724 ms, and 0.3 give 2,314 ms and a term change. On real processes at Peak and 15% steal, `half-cores` failed 132,377 updates
with the tick alone and 95,618 with the last variant, in one run each.

**Tests.** `keep_latency_promise_with_half_of_the_cores`. Expected failure: `keep_latency_promise_with_half_of_the_needed_cores`.
