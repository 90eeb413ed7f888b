# Invalid signatures, and faulty aggregators

**Problem.** With 39 nodes that send bad signatures, p99 was 2.7 to 3.7 s (097), and P5 allows 2 s. Figures are single 25 s runs of seed 21 at 120 nodes and 2,000 updates/s on 32 vCPUs.
The seed fixes the workload. Keys, and so the proposers, are new in each run.

**Our guess was wrong.** Entry 097 blamed faulty aggregators. The logs showed something else: nodes entered each new term over a span of 560 to 640 ms, against 60 ms without liars.
After a failed combination of term votes, each of 81 nodes searched all shares for invalid ones, and searched again for every further one that arrived.
By reading, the new proposer did the same with its first votes, inside one event.

| Option | Verdict |
| --- | --- |
| A proof of correctness with each share | Home-made cryptography |
| Verify every share on arrival | 119 pairings at every node in every election, liars or not |
| **After a failure, verify one signature per event, remember it, and start at a random time** | A few nodes do the work, and send the others the certificate |

With that change and the one below, nodes entered the term within 50 ms, and p99 fell from 2,088 to 985 ms. That pair is not a clean comparison: the first run drew a second faulty proposer.

## Aggregators

With f nodes silent, every region is needed, and a first aggregator is faulty with a probability of 23%.

| Option | Verdict |
| --- | --- |
| Send batches to all nodes until the term's first certificate | 29 MB from the proposer for the backlog of a failover at full load, by arithmetic |
| Two aggregators per region, always | Doubles the steady traffic, and four times the partial certificates |
| **Three until one is proven; an untried node serves only beside a proven one** | The cost lasts about 300 ms |

The first version sent a replacement the uncertified proposals, and left its region to fetch them. A simulator test failed once the idle interval changed. Its trace showed the region still fetching when
the replacements' first sample was due, so honest replacements were replaced in turn, three times. They now pass those proposals on. The test is unchanged.
Proposing every 100 ms while requests are uncertified did not fix it alone.

## Clients

A client chose a random ingress for each request, so it kept meeting faulty ones, which can answer every probe. It now stays with one that works.
That concentrated 8,600 single updates per second on one node: p99 with one signature per update rose from 455 to 886 ms at 16 nodes. Counting a request as at least 32 updates, together with fewer lookups
at adoption, gave 625 ms. The seeds differed.
It also put all of a client's escalations on a few nodes' quotas, so only 4 of the 5 failover nodes are fixed. The client keeps connections to those, since a handshake to another region takes longer than a commit.

## Censorship deadlines

Escalation after 300 ms and overdue after 600 ms, instead of 500 and 800, took `slow` from 1,303 to 884 ms. A reviewer then made `slow` adaptive (160), and it holds 1,126 ms.
The shorter deadline exposed an old hole. A node delayed its offer of an escalated request, expecting others to offer it first, and counted that delay against the proposer. Flooders that escalated
to single nodes ended an honest term that way. The timer now starts at the node's own offer.

| p99 ms, worst region in parentheses | Entry 097 | After this entry and 160 |
| --- | --- | --- |
| `bad_signature` | 2,681 to 3,699 (3,772) | 784 (801) |
| `silent` | 1,377 (1,603) | 870 (879) |
| `equivocate` | 1,370 (1,542) | 927 (1,096) |
| `withhold` | 1,077 (1,945) | 996 (1,663) |
| `mixed` | 900 (1,201) | 786 (895) |

**Weak.** Each of those runs had one term change. The next proposer is faulty in about one failover of four, and each such term adds 0.3 to 0.9 s, by the timeouts.
So two censoring proposers in a row can put one region's p99 of a 25 s run over 2 s. With one signature per update, the escalation quotas cover only a quarter of the peak load,
so a proposer that serves escalated requests alone would keep its term. That is reasoned, and no behavior does it.
