# 484: A flood that was banned at once

**Problem.** `flood-own-cores` had 159 to 245% of the p99 of silent nodes, against a limit of 115%. Its latency was that of silent nodes for exactly 10 s, and then rose.

**Cause.** The attacker announced a boot request, which no honest node does. So flooding nodes were banned within 200 ms, for 10 s and then 40. The scenario measured the end of a ban,
and `sustained_flood` was not sustained. The attacker now announces and forwards a valid request, so the test is harder.

| Peak, 16 nodes, the flooding nodes on 8 of 32 vCPUs | p99 from 10 s, ms |
| --- | --- |
| Silent nodes, seed 301 | 470 |
| `flood`; `sustained_flood` | 737; 1,093 |
| No flood message | 291 |
| Only catch-up requests; only fetches | 354; 298 |
| Only nacks and oversized messages | 392 |
| Only replays, votes and complaints; only announcements, offers, forwards and boot records | 286; 296 |
| `flood`; `sustained_flood`, after the first savings of entries 480 and 481 and the grace of entry 482 | 414; 421 |
| The same with seed 303, where silent nodes have 454 | 393; 370 |

No single message explains the delay. The honest nodes and the harness needed 21 of their 24 cores, so we attribute it to processor time, without proof.

**Wrong guess.** In a region with one honest and one slow node, each aggregator delivers half of the votes, so we expected the proposer to alternate between them. A log showed at most 10 such
failures in a run. Our repair kept a failed aggregator as a second supplier. It gave 624 and 1,583 ms instead of 414 and 421, with 2 and 7% steal, and spread the extra copies to honest regions. It is not kept.
