# One table transfer, and a race in place of its timeout

**Problem.** Catch-up, the follower, the starting table and the coordinator each walked the key space with their own loop. The last two fetched one chunk at a time.
A follower abandoned any transfer below 300,000 records in 3 s, although a slow source cannot be told from a slow link. It also counted only differing records, so a comparison of two nearly equal tables never counted as progress.

## What is shared

| Option | Assessment; only the last was built |
| --- | --- |
| The follower runs the nodes' catch-up | That protocol chooses a source for each query, shares answers in a region and polls for deltas. A follower has one subscription, a shared snapshot and another API. All would change, and relays of 0.4.0 would stop working. |
| `TableSync` also verifies, and owns the table | Catch-up verifies in jobs of the driver and the follower on tokio, each with another root for every chunk. |
| **`TableSync` schedules the ranges and adapts the window** (`026e06b5`) | Catch-up drives it from its state machine. The three asynchronous users share one driver, which also joins in the background. |

The starting table and the coordinator now split by their own table. For 2 million nearly equal entries that should be 7 round trips in place of 49; I counted this and did not measure it. From an empty table they still fetch in sequence.
The starting table hedges a late chunk, where it had cancelled it.

**This added 233 lines, and the two fixes below 36 more.** The loops were 10 to 40 lines each, and the rest of each transfer is its own choice of sources. About 70 of the new lines are the race.

## The race

Without any rule, a faulty source could hold a follower by answering slowly.

| Option | Assessment |
| --- | --- |
| A timeout that restarts with each chunk | A source could stretch 2 million records over 12 minutes. |
| Time one chunk from another source | A round trip to another region dominates it, so a faulty source could keep a follower at 8,000 records/s. |
| Race another source over 300,000 records, and stay if the own source delivers half as many meanwhile (`026e06b5`) | Both share the follower's link, so a slow link gives a tie. But the races come at predictable times, and a source that is fast only then could take about 25 minutes. I saw this only on rereading [042](042-slow-chunk-sources.md). |
| **The same, with the own source's rate taken over the race and the interval before it** | A faulty source must keep 100,000 records/s as before, or about a quarter of an honest rival's rate. Each faulty rival halves that. |

`curlew route export` of 995,353 routes from four nodes, with `tc` limiting all their API traffic together. Development builds before and after, alternating, three runs each, on a host with a load average near 50.

| Link; readers | Before | After | MB before; after |
| --- | --- | --- | --- |
| Unlimited; 1 | 1.95 to 2.22 s | 1.87 to 2.17 s | 4.2; 4.2 |
| 5 Mbit/s; 1 | 8.08 to 8.33 s | 8.07 to 8.13 s | 4.2; 4.2 |
| 2 Mbit/s; 1 | 18.9 to 19.7 s | 18.2 to 18.4 s | 4.4 to 4.5; 4.2 |
| 10 Mbit/s; 8 | 29.1 to 30.3 s | 29.8 to 32.1 s | 34.5 to 35.7; 35.0 to 38.0 |

**Wrong guess.** I expected a clear gain in the last row, where an abandoned snapshot starts again from nothing ([1100](1100-shared-snapshots.md)). It is a loss of about 3%. Probably the old readers spread over the four nodes when
they moved, and then resumed by comparison, which wasted less than the samples of the races do. A storm of 334 readers behind a slow server link was not measured.

A server also evicts its oldest snapshot for a fifth, which is a timeout of 30 s or more for a slow reader. While that server stayed busy, the reader started again without end. After two interruptions it now compares its table instead.
One interruption is not enough, since all 334 readers of a killed node would then cost their next source a pass over the table each.

## Merging a batch's deltas

A lagging follower joined its deltas one by one, and so hashed the upper levels once for each. CPU time for deltas of 500 updates and a table of 2 million, two runs:

| Deltas | One by one | Merged first |
| --- | --- | --- |
| 2 | 4.0, 4.6 ms | 3.6, 4.1 ms |
| 8 | 16.0, 16.6 ms | 10.4, 11.0 ms |
| 40 | 91, 98 ms | 38, 41 ms |
