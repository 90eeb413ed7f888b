# A drain before the seal

**Problem.** At Peak, an epoch change had a window of 2.4 to 4.3 s ([1123](1123-connections-that-outlive-an-epoch.md)). The aim is 1 s: no more than a change of proposer.

## Where the time went

`matrix epoch` at Peak: 16 nodes, of which 3 are replaced, on 32 EPYC vCPUs. Times are in ms since the first node's seal, at the median node, in the runs with under 1% steal.
The later seal is itself about 150 ms after the coordinator's call, and requests in flight commit during that time.

| Step | `d2de5aab`, two runs | `03a99292`, three runs | What it waited for |
| --- | --- | --- | --- |
| The coordinator has a quorum of holders, since its call | 375, 392 | 338 to 346 | Before: seal and store, a round trip each. After: the drain, and half a round trip. |
| The node enters the epoch | 504, 515 | 283 to 291 | The coordinator's three synced files (55 ms), the way to the node, and its own file |
| First term | 856, 902 | 428 to 451 | Before: a heartbeat, its echo, complaints, votes. After: the votes. |
| A second term, by placement | 5,040, 5,621 | One in three runs | |
| **Window** | **2,337, 2,648** | **1,871, 2,039, 2,049** | The backlog: 36,000 to 41,000 copies and over 20,000 requests through lanes per second, for 4 s |

No update failed in those runs. A third run of the earlier code, at 16% steal, failed 24,151. At 8,000 requests/s, `03a99292` had a window of 1,251 ms. With five silent nodes it had 2,609 ms at Peak,
since the quorum then needs the three standbys, whose links take two more round trips. A collection at 7% steal had 3,822 ms: see the last section.

## The store round

The coordinator may sign the file only once a quorum holds the starting table. Otherwise a faulty node could spread a file with which no honest one can start.

| Option | Assessment; only the last was built |
| --- | --- |
| Send the table and the file together | The table then exists only at the coordinator and the signers, and a rerun needs a way to give it to nodes that have entered the epoch |
| End the epoch with a certified record | Clients trust the administrators' signature on the starting root, so every reader would change |
| **Let the proposals in flight commit, then seal** | The starting table is then a certified view that the nodes have synced. Their replies prove that. |

The drain changes no safety rule, since the seal only arrives later. It also empties the replies, which held the requests of every uncertified proposal. A faulty proposer or one pending request brings back the store round, after 4 Δ at most.
The model has the new step, and finds a stuck epoch if a reply with pending requests counts.

**A wrong first version** let every node try its decided table at the entry. A test of a forced recovery then lost its scenario, since its survivor no longer lacked the starting table.
Now only the process that accepted the plan counts, and its stored empty delta already had that effect.

## The new epoch's start

The simulator now runs the coordinator's decisions, with the delays of its calls, and keeps connections and requests. Its windows are for `simulate-load epoch` at Peak with 16 nodes of 2 cores, seed 1, over 5 to 8 s. Each group has one base.

| Change | Window, ms |
| --- | --- |
| The drain and the early vote | 1,672 |
| The request rates carried over, which size the windows | 1,550 |
| **A simulator error fixed:** a node took its wait for the file as a lack of processor time, and chose lanes. With the next row. | 1,152 |
| An admission minimum that follows the node's own rate, on three seeds. Not kept. | 4 to 24 less |
| | |
| The same, after the standby proposer had arrived | 1,696 |
| Aggregators also in regions without an echo yet | 1,266 |
| Those aggregators, and doubled forward and intake windows | 1,350 |
| Those aggregators, and each connection counts as a link at once | 1,052 |
| **Connections as links, and the backlog in lanes during the election** | **906** |

The trace showed the cause. A proposer starts with links to a bare quorum, so the farthest regions had no aggregator for its first proposals, and fetched them 300 ms later.
The last row makes the rule for aggregators unnecessary. On new seeds it gave 886 and 938 ms, and 1,030 and 1,040 ms with three replaced nodes. With 120 nodes it gave 1,114 ms.

With the other changes up to `0cb5ed8f`, seeds 21 to 23 gave 854, 868 and 876 ms over 10 s. With five faulty nodes, one seed each, the worst region's p99 in the 4 s from the change
was 1,712 ms for `silent`, 1,684 for `withhold`, and 2,576 for `mixed`. That last one misses 2 s, as the 5 s after the attack's start do without a change. No request failed.

**Not measured alone.** The first term keeps the previous term's candidates. All epochs share the signature cache. A member gets only the root, the nonces and the signatures, since it holds the plan.
The whole file has 238 kB as TOML with 1,000 operators, and went to each member twice in the pause.

## What remains

- **The backlog.** A run with 120 nodes on 40 machines, before the lanes during the election and the smaller call, sealed in 306 ms and had a window of 7,725 ms. Over 20,000 requests per second took lanes until second 8.
  A paused region shows the same cause: lanes cost too much at that size.
- **The pause's floor** is about 0.85 s: the last certificate, the reply, the file, the term votes, a request's way to the proposer, and the first certificate, each across the network. Term votes in the seal replies would save about 0.1 s.
- **A collection rebuilds the whole table** on every node at the plan, and on every relay at the first view. On 32 shared cores at Peak, the plan's check took 4.8 s, and p99 passed 2 s before the seal.
  The trie counts routes and entries per subtree, so a removal could copy only the paths to tombstones. It would give up the compaction of memory that a large collection needs, so both forms would stay.

## 20 million prefixes

Four nodes with the default `max_entry_count` took an import of 20 million routes, in 1.1 GB each, on a machine with a load average of 100 to 500. Then 500,000 were withdrawn and collected, beside a loop of `route add`.
None of its 198 commands failed. The slowest took 2.2 s, and the next 1.1 s. The seal took 234 ms, but the plan's check 20.5 s.
A node that was 3 s slower than the quorum would then have missed the plan, so the others now get as long again as the quorum took.
