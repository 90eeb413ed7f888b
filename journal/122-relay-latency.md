# From a certificate to a relay

**Problem.** The p99 to a relay was 170 to 190 ms above the commit p99, even at light load.

**Cause.** Two independent timers. A node verified certificates that no client awaited every 150 ms, and its server released a view at most every 100 ms. A view verified just after a release
waited for both. The relay's own pairing and fsync are a few milliseconds.

| Option | Assessment; only the last was built |
| --- | --- |
| Verify every certificate | Up to 100 pairings and adoptions per second, also on nodes without subscribers. |
| Shorten both timers | They still add up, and the cost of 1,000 subscribers follows the release rate. |
| **The server requests a view shortly before each release** | One timer. A node without subscribers verifies no more than before. |

The request is an atomic flag, since the protocol thread must share no lock with readers. The interval is 0.25 ms per subscriber, from 30 to 100 ms, which by the cost in `docs/performance.md` is about a fifth of a core.

| 120 nodes, 8 relays, 32 vCPUs, one run each | Commit p99 | Relay p99 | Difference |
| --- | --- | --- | --- |
| Before, 2,000 updates/s | 283 ms | 460 ms | 177 ms |
| After, full load | 312 ms | 367 ms | 56 ms |
| After, worst region in `scripts/rejoin burst` | 398 ms | 463 ms | 65 ms |

Other changes lie between these builds, so only the last column is comparable. At 333 relays per node the interval is 83 ms, so the difference will be about 65 ms larger. That is calculated.

## A whole faulty region

With 39 nodes withholding views, the relay p99 was 5,980 ms. By the code, such nodes stop at slightly different heights, so each looked better than the last, and each move restarted the 1.25 s timer and doubled the grace period.
After silence a follower now asks up to four sources until one shows a fresh view, and otherwise takes the highest. A test covers it; the 120-node run has not been repeated for this entry.
