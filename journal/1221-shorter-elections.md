# Shorter elections, and what a heal waits for

**Problem.** When the proposer's whole region fails, the standby of entry 1220 fails with it. That took 890 ms, of which 650 were the aim. A third faulty proposer in a row cost 1.2 s, where the first two cost 0.5 s.

## The loss of a region

One simulated run on 32 nodes at Peak. The last column is the median latency of the requests that start in the 50 ms after the crash.

| ms after the crash | Complaints | Term votes | New term | Those requests |
| --- | --- | --- | --- | --- |
| Before | 315 | 399 | 490 | About 850 |
| A silence timeout of 150 ms instead of 250 | 218 | 297 | 389 | 752 |
| Forwards enter the lane with the complaint, instead of with the new term | 218 | 298 | 390 | 622 |

The shorter timeout needs three guards. Keep-alives come every 50 ms. A node signs a term vote only while it still complains, so a proposer has until the complaints have arrived, about 225 ms.
And a node that was itself descheduled first reads its messages. A term's first message keeps 250 ms, since the proposer may enter the term last.

On 16 processes at Peak, with 300,000 prefixes and under 1.6% steal, three alternating runs of `kill-region` had windows of 1,031, 995 and 965 ms at `93254451`, and 691, 693 and 713 ms afterward.
At 120 simulated nodes, the window fell from 956 to 786 ms. What remains is 150 ms, and five one-way delays to the first certificate.

## Faulty successors

Simulated on 16 nodes at 1,000 requests/s, after a pause of the proposer and its standby. Windows are in ms.

| Faulty successors | Δ doubles after three failed terms | From the sixth, chosen |
| --- | --- | --- |
| Two of `withhold`; of `split_batches` | 1,970; 1,918 | 1,602; 1,912 |
| Three | 3,838; 3,230 | 2,152; 2,492 |

The second column also has the other changes of this entry, and later rules of forwarding. With a third of the nodes faulty, three failed terms in a row are no sign of a slow network. A cluster that is slow pays three more short terms.

The proposer now returns certificates to the waiting voters while a region has several aggregators, and the progress timeout is 5 Δ instead of 6. Two `split_batches` proposers in a row, on 10 nodes with four seeds, had
2,102, 1,904, 1,952 and 1,960 ms with the first change, and 1,922, 1,920, 2,006 and 1,888 with both. So the first gains little by itself. It shortens the longest gap between an honest proposer's certificates by Δ, which allows the second.

**Not built:** complaints that stay in force in the next term. A successor lasts 0.5 to 0.6 s without them, and an honest one needed 0.43 s for its first certificate after `split_batches`.

**Kept:** the discount of the terms that failed while a voter was absent. Without it, a faulty node that signs only term votes during a cut leaves minutes of timeout after the heal.

## Causes of the remaining misses

| Case | Measured | Cause |
| --- | --- | --- |
| Two `split_batches` successors at Peak, 16 nodes of 2 cores | 4,644 ms | The honest term starts after 1.5 s, and needs 0.7 s for the backlog and a round of nacks. Admitted requests take 2.3 s. The others wait in their clients, since the admission windows are full. |
| All nodes restart at Peak | 4,614 ms | The term starts after 0.5 s, and admitted requests take at most 0.9 s. But clients need 1 s to come back, and two nodes must admit the busy region's backlog: its p90 is 3.9 s, and the other regions' 1.4 to 1.8 s. |
| A partition heals at Peak | 2,012 ms | Only the requests of the first 0.25 s exceed 2 s. Their path was not traced. |
| All nodes restart, and one stays down | 2.34 s | The cold start's 2 s, which only a report of every peer skips |
| A quorum needs a node that missed an epoch's plan | 2.16 s | The same 2 s |
| A quorum needs a long catch-up | 5.56 s | 1.3 MB over links of 2 Mbit/s |
| Three `withhold` proposers in a row, 10 nodes | 2,206 ms | 0.95 s for the first, and 0.5 s for each further one |
| A faulty proposer after 400 s of failed terms | 103 s | The current term's timeout is a fixed fraction of the outage. A faulty proposer looks like an honest one on a slow link, so a limit on Δ would leave some links without progress. |

**Wrong guesses.** In the first two rows, the order of the backlog looked like the cause. But lanes that refuse nothing for 2 s gave 3,720 ms instead of 3,760. After the restart, clients that prefer the requests
of 1.8 s instead of 1 s gave 4,524 instead of 4,182, and clients without a limit on their backlog's share 4,210 instead of 4,002. Those runs had no forward window.

A failed region was to be a candidate as soon as its node said that it voted. A disk whose syncs take 0 to 2.5 s had a run of fast ones, and got the role 200 ms later. Now the region needs a voter for 10 s.
