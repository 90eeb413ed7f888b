# Floods

**Problem.** With 39 flooders, p99 should stay within 15% of a healthy run's. It was 1,924 against 281 ms, and 1,029 ms after the first 10 s (097).
Single runs at 120 nodes and 2,000 updates/s, with the flooders on 10 of 32 vCPUs. A healthy run now has 253 to 254 ms.

| Build | `flood`: whole run; after 10 s | Term changes | `sustained_flood` | Term changes |
| --- | --- | --- | --- | --- |
| Entry 100's first changes | 1,130; 1,046 | 2 | 1,418; 1,065 | 4 |
| Receive windows by role, half the burst quota | 1,055; 330 | 1 | | |
| The overdue timer starts at the offer | 960; 291 | 0 | 1,044; 446 | 0 |
| Catch-up allowances (125), the old burst quota | | | 734; 267 | 0 |
| The same with 2 million prefixes | 1,124; 303 | 0 | 1,176; 268 | 0 |

- **The worst effect was a term change,** which gave the flooders a new quota at a new proposer. We first took it for a saturated proposer, and cut the default receive window from 3 MiB to 137 KiB.
  With the smaller burst quota, that cut the flood from 2.5 to 1.1 GB, but the term still ended. The cause was the overdue timer (100).
- **Halving the burst quota failed.** Honest nodes banned each other during imports, so it is 6 MiB again.
- **A flooder inside the quotas was worse than one outside.** `sustained_flood` is never banned. Its chunk requests used 12 cores and 7 GB, which no quota covered.
- **Credits by role were wrong** (094): a faulty proposer can show a proposal to the sender alone. Every peer now has the message rate that an honest node can be made to send.

**The target is missed over a whole 30 s run.** In its first seconds, a third of the ingress nodes and aggregators turn faulty, and their requests take about 1.2 s.
Afterward `sustained_flood` is 6% above the healthy p99, and `flood` 15 to 20%. Banned nodes do not vote, so a quorum needs the most distant region, which alone costs 15 ms, or 6%.
With 2 million prefixes, mean RSS is 169 MiB without a flood, and 169 and 173 with them. The largest is 179, against 220 (23% more) and 192.

**Left open.** An operator who colludes with faulty nodes can make an honest node forward superseded requests until the proposer bans it. The proposer cannot tell those from a flood
without keeping a table that is 2 s old. Relayed redundant content is still charged at a sixteenth of its size.
