# A proposer can fake load

A loaded node extends its timeouts and escalates only a sample of late requests. Entry 103 assumed that a faulty proposer cannot fake uncertified bytes. Reading the code showed that it can.
It then serves the sample, delays everything else, and keeps its term. The lag decayed by 1/32 per poll, so one burst every few seconds was enough.

## Padding

These were reasoned from the code; we did not measure their effect on latency.

| Source | Fix |
| --- | --- |
| Faulty nodes can sign any number of boot records, and 1,025 counted as load | They do not count. A node verifies only each author's highest one in a batch. |
| A batch could repeat one request up to 4 MiB, and each copy was verified, which makes timers late | Repeats are dropped first |
| A batch could replay 4 MiB of decided requests, free of any quota | All dropped bytes are charged to the proposer's quota of redundant traffic |
| A seal reply could hold 64 MiB of the same, which the coordinator sent to every member | The same function filters the starting table's requests |

An honest proposer may lack a view of an earlier term and propose its requests again, so the charge starts once a view of its own term is decided.
The simulator fails if an honest node bans another; its tests and 400 seeds pass.

## Hoarding

The proposer holds forwarded requests and releases them together. In the simulator, 7 nodes got 296 KB/s, the bytes of 20,000 updates/s, for 10 s. Latencies have a resolution of 50 ms.

| Release interval | First burst | p99 before the fix | Over 2 s |
| --- | --- | --- | --- |
| None | None | 200 ms | 0 of 390 |
| 2.5 s | None | 550 ms | 0 of 377 |
| 1.9 s | 590 KB | 2,000 ms | 4 of 458 |
| 2.5 s | 590 KB | 2,650 ms | 59 of 387 |

The term never changed. Without a first burst every request is escalated, and no hoard forms.

An overloaded proposer keeps the stream full, and a hoarding one fills it in bursts. So a backlog now causes sampling only for 400 ms after it was last seen, or in a term's first 1.5 s.
The timeouts still decay slowly. The last row's maximum fell from 2,700 to 950 ms. We rejected, by reasoning, escalating every request that is unproposed for 1 s: an honest
proposer with a minimal window has such requests too.

We then also delayed the term's votes, so that the backlog lasts longer. The first burst was 1.5 MB and the interval 2.9 s.

| Delay of votes, ms | 0 | 300 | 500 | 700 | 900 | 1,200 |
| --- | --- | --- | --- | --- | --- | --- |
| Maximum latency, ms | 1,000 | 1,350 | 1,650 | 1,850 | 2,050 | 2,300 |
| The proposer keeps its term | yes | yes | no | no | no | no |

## What remains, by reasoning

- A hoard released as one batch also makes a timer late, if its join takes over about 36 ms. The simulator charges no processor time, so it cannot show that.
  Lateness now expires like a backlog, which also merged the two lags again. Only a unit test covers this; no such proposer has run on real nodes.
- **With more than 1,024 requests always uncertified,** as at 20,000 requests/s, nodes always sample, and a proposer can delay the other requests.
