# An audit of the features since 0.4.0

**Problem.** Lanes, the client's failover, origins, delivery reports, relays that forward before they sync, and lagging collections had no independent check. The audit passed on them, but its record did not contain them:
its requests of 4 KiB never entered a lane, it read no lease or drain, and no relay was paused or lost its disk. It also had no check of fresh reads, or of the order of writes under faults.

## Options

| Option | Result |
| --- | --- |
| A second recorder, for the new features only | Not built. It would repeat the decoders and the fault schedule, and its writes would not be checked against the other readers. |
| Origins in both existing schedules | Not built. Proofs and lookups take another path once a table has control records, so the path without them would lose its coverage. |
| New clients in every schedule, and one schedule each for origins and for attacks on lanes | Chosen. As one schedule, those two took 450 s on a busy machine. |

**Checking a selection.** A relay reports a route and a height, and the audit needs that view's candidates, leases, ticks and drains. No server proves an earlier view.
Following the deltas would need a decoder of the nine columns, and a root of 8,500 records per view in Python. So the audit reads a proof every 100 ms, and checks an answer if the proofs below and above it determine the same selection.
In one run that checked 6,942 matches, and skipped 443 of 3,697 reads. A wrong selection that lasts under 100 ms around a change can escape it.

**Checking the lease clock.** It may gain at most 4.5 s on the time during which a quorum existed. That bound is loose, so the schedule has a split of 12 s, which also outlasts the leases.

## Findings

| Finding | Outcome |
| --- | --- |
| With `--node`, a command selected among origins for that node's region. One of 267 lookups showed it. Reading the code showed the same for a client whose region an epoch has removed. | Fixed: the connector keeps the configured region by name. |
| `change-epoch` sealed the nodes before it checked a plan's collection and origin ids, and the key recorded the invalid file. Writes stayed stopped, and no rerun helped. | Fixed. A plan of the audit had lacked `lagging_collection_epoch`. |
| `--wait-for-relays` confirmed a write beside a paused relay whose region was cut off. Its witnesses had restarted, and got a report only every 5 minutes. | Fixed for a restart of all nodes: each new subscription reports to the witnesses. For a restart of the witnesses alone, nodes now store their reports. Keeping their connections open instead would add 670 to each node at 40,000 relays. |
| A restarted relay left a lookup unanswered, and logged nothing | It listened before it opened its store: with each sync delayed by 2 s, a lookup took 7.9 s. It now binds a port when it serves it. |
| A node behind a one-way cut answers `overloaded` to an operator over its limit | It lasted 3.2 and 3.8 s on 32 real nodes. The node still receives certificates, so it cannot know sooner. Holding each such refusal until a heartbeat is acknowledged would cost the cheap refusal. It is a known issue. |
| An overloaded node answers `overloaded` in the first 600 ms of a cut | The same issue. The large requests exposed it, and `unavailable` now accepts that status for those 600 ms. |

After these fixes, the four schedules passed at `0cb5ed8f` with 2.25 million updates, and with the forward window removed with 1.0 million. Two schedules also passed on 16 nodes.
One run asserted P5, with Byzantine nodes among 16, on a machine that other jobs kept busy. It missed in 2 of 18 periods: 5 of 100 writes took over 2 s under `withhold`, and 38 of 182 under `flood`.

## Wrong guesses

- Writes stalled for 46 s under `drop_batches`. The schedule had exceeded f: nodes that had forked their lanes were reinstalled with their keys, and a lane stays closed for the epoch. `fork_lanes` now comes last.
- Without a colluding operator, the faulty owners filled their lanes with boot records and were banned at once. So the attacks tested nothing until the testnet had operator 1,000.
- A heartbeat lasts 11.5 s at 120 nodes, so the `overloaded` answers seemed to last that long. The connections end sooner.

## The manual

A model that had read only the README and `docs/` tried to explain safety and liveness, and to find the files for five changes. It found three: a route's fields, a timeout and a metric.
It could not find the selection among origins or the lease clock, which the architecture did not mention. It had to reconstruct why the fence needs two passes, why an acceptor resets, and why nacks end.
No page said what lattice agreement is. [agreement.md](../docs/agreement.md), the architecture's table of changes and sections 4 and 7 of the protocol now do.

## Other checks

- **Upgrade from `a757eb7`,** with every old process killed: 23 comparisons of nodes, a relay with its kernel table, a gateway, an archive, a backup, two state directories with undecided writes, and a Python program. None differed, before or after the rewrite of the stores.
- **Files as users save them:** 191 variants of CSV and JSON files with origins, a specification and a cluster file of format 3. Each gave the same result, the result of its deliberate change, or an error that names the cause.
- **Gateways with origins** had no test that a prefix stays in every view when one of two sites withdraws it, or that a second gateway withdraws the route of a killed one. Both now pass.
- **Fuzzing:** the `replica` target sent only small requests, so its faulty node used a lane only behind a cut. It now owns one, and reports another's.

The schedule with origins left it to random writes whether any checked selection had a drained candidate, and one run failed its own assertion of that. It now begins with a stale and a drained candidate for each prefix,
and waits for the reads that check them.
A second reader noted the cost: that beginning alone now satisfies the assertion, which therefore no longer shows that an expired lease or a random drain was checked.
