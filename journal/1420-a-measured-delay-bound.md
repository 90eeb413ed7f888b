# A measured delay bound

**Problem.** Hosts without spare processor time ended honest terms every second or two, mostly for an overdue request. Δ doubled only from the sixth failed term, and halved after 2 s of progress.
The same backoff gave a faulty proposer 103 s after an outage of 400 s (entry 804).

**Wrong guess: that the term changes did the harm.** The plan was to time only the naming of a reported batch. But a proposer that names a batch can withhold its certificate for as long as a timestamp is fresh, 2 s,
so that rule breaks the promise. And a cluster that never complains is no better off: a starved proposer should go.

## Options

32 simulated nodes of 0.2 cores at 1,000 requests/s, with `--steal-percent 50 --gateways`, seeds 1 to 6. Windows are the median and the worst, in seconds. The one necessary term change of `kill-region` is not counted.

| Rule | `epoch` | `kill-region` | Term changes |
| --- | --- | --- | --- |
| Backoff, as before | 4.7; 7.9 | 2.8; 5.6 | 19 |
| No complaint, except after 0.6 s of silence | 7.6; over 10 | 2.8; 5.0 | 0 |
| A node withdraws its complaint when the cause ends | 4.1; 5.4 | 4.1; 5.0 | 17 |
| Only the complaints' timeouts follow 40 times the polls' lateness plus 30 times the age of verification jobs | 5.7; 6.0 | 3.1; 6.3 | 5 |
| All timeouts follow that | 2.5; 5.8 | 2.4; 3.0 | 2 |
| All follow 20 times the age of unbuilt proposals | 3.4; 3.9 | 2.4; 4.3 | 4 |
| All follow 60 times the age of verification jobs | 2.4; 5.1 | 2.2; 2.9 | 1 |
| All follow 60 times the polls' lateness | 4.1; 5.5 | 2.4; 3.5 | 7 |
| All follow 120 times that | 2.6; 5.2 | 2.3; 3.0 | 5 |

Fewer term changes alone gained nothing. The gain comes from the other timeouts: fewer fetches, and fewer forwards that enter a lane.

**Decision.** Δ is at least the mean age of a node's syncs, and 50 times the mean lateness of its polls, up to 250 ms. A proposer controls the age of proposals, and any operator can lengthen verification jobs.
A median node's polls were 0.6 ms late with spare cores and the same steal, and 2 to 4 ms without, so the factor leaves the former at 100 ms. The backoff is deleted, and with it the complaint about a clock that is ahead.

**The limit** came later. Large joins delay polls too: under a flood, half of the nodes reached a Δ of 0.6 to 1.1 s, and did not complain during a stall of 2.5 s. A faulty proposer could cause that.
The same runs, with the new windows and entry 1421, which took away much of the gain:

| Factor; limit | `epoch` | `kill-region` | Term changes |
| --- | --- | --- | --- |
| 0 | 4.5; 5.0 | 2.5; 4.9 | 17 |
| 50; none | 3.8; 4.4 | 2.5; 3.5 | 11 |
| **50; 250 ms** | 3.8; 4.2 | 2.9; 4.2 | 11 |
| 100; 250 ms | 3.6; 4.2 | 2.4; 3.3 | 9 |
| 100; 170 ms | 4.4; 5.8 | 3.0; 4.4 | 12 |

**The cost.** On hosts whose polls are over 2 ms late, a failover and a faulty proposer take up to 2.5 times as long, which can exceed 2 s.

## What the backoff had hidden

| Case | Without a backoff | Now |
| --- | --- | --- |
| `collude` on 8 nodes of 0.8 cores | The flood raised Δ and the windows: 4.5 to 7.1 s and failed updates, against 2.6 to 4.4 | Lateness beside a busy operator does not count: 3.5 to 4.2 s |
| 70% of the messages take 2 s | Terms kept ending, since a round trip counted only up to 200 ms above the shortest | It counts up to 200 ms above the median |
| A backlog that takes over 250 ms to join | Each new proposer was silent that long | Entry 1421 |

Requests that need 6 to 12 s on a link still commit, since their transfer outlasts the terms.

The variants are in `3438a292`.
