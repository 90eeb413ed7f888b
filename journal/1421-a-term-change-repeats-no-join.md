# A term change repeats no join

**Problem.** After a heal with a backlog, five honest terms in a row ended as silent, 0.45 s apart (16 simulated nodes of 0.8 cores, 8,000 requests/s). A term's first proposal named all undecided batches, and every node joined them again
in one event: 20,000 to 59,000 requests. The proposer sent nothing meanwhile, and each term added to the backlog. The simulator had charged a join only when the request was first logged, so it had missed the repeats.

| Option | Assessment |
| --- | --- |
| A keep-alive before the join | Gains 150 ms, at any size |
| Several proposals within the usual limit | Voters nack each part, and still join everything again |
| The new term continues the former chain | Voters would have to fetch and trust proposals of a faulty proposer's term |
| **A node keeps each table of its chain whose batches the proposal names again** | Local, and needs no message. Chosen. |

Joins commute, so the table is the same. It is still the node's decided table joined with exactly the named batches, which is all that the acceptor asks. Pending batches outside the chain, as after a restart, now count toward a proposal's limit.
So the joins of a failed term stay done, and a backlog of any size ends.

With repeats charged, three seeds of that heal had 2, 2 and 0 term changes, against 6 in the one run before. After two `split_batches` successors, seven regions had a p99 of 1.9 to 2.2 s instead of 2.4 to 2.8.
The busiest one rose from 2.9 to 4.3 s: its refused requests waited in their clients.

## False takeovers behind a backlog

After an epoch change at Peak on 16 nodes, the standby took over in five of six seeds. It was 100 ms behind on the proposer's stream, and counted the proposer as silent the moment that it had joined the last proposal that it had read.
Now a join counts as hearing the proposer. Together with proposals of half as many requests, no seed had a takeover, and the worst window fell from 1,494 to 1,050 ms. A killed proposer's window stayed at 256 to 266 ms.

A node also stores a late proposal of the former range if it lies below its chain's tip. If that gets a certificate, the node rebuilds it, and needs no catch-up. That was not measured by itself.

## Long events

At full size, the start of a table rewrite still caused a takeover and an election: single events blocked the proposer's thread for longer than the timeouts. A bound on each event would have to cover joins, adoptions and lanes.
Instead the proposer gives its transport five keep-alives, 60 ms apart, and replaces them with each direct message. Silence then means a stopped process, a cut, or a thread that hangs for over 300 ms.

A rewrite in requests of 999 updates on 16 simulated nodes of 0.5 cores had one takeover in each of three seeds, and windows of 2,492, 2,942 and 2,828 ms. Now it has none, and 1,900, 2,118 and 2,210 ms.
