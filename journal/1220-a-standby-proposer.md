# A standby proposer

**Problem.** A crash or a pause of the proposer cost an election: a window of 885 ms at full size, against 330 without a fault in the simulator. The silence timeout, complaints, term votes and the first
proposal are five one-way delays and 250 ms. Tuning them cannot get below about 650 ms (entry 1221).

**Decision.** A term has two nodes of one region, which own alternate ranges of 2³² sequences. The standby holds unverified copies of the forwards, and continues the chain after 80 ms of silence. `docs/protocol.md` section 6 has the rules.

## Safety

No rule of sections 1 to 4, 7 or 10 names a proposer, and the model's adversary already proposes any table at any height to any node. So only these points needed an argument.

| Point | Argument |
| --- | --- |
| A voter may now build on any table of its chain | It still builds that table itself from its decided one, and the acceptor compares it with `pending` |
| A node raises `signed_height` to its range's start without a vote | That is a vote for its own accepted table that nobody gets, which the model contains |
| False evidence | The two nodes never share a height. A node syncs that raised height before it proposes, and after a restart it follows at least that range, so it begins only higher ones. A lost or old disk can repeat a range, as it can a term. |
| The fence | Only a voting node takes over. Boot records compare heights, which still only grow. |
| A faulty node signs the highest sequence | It exhausts only its own range. The standby can claim only the next one, and the incumbent moves above it. |

## Results

| Window ms at Peak | Before | After |
| --- | --- | --- |
| 120 simulated nodes, killed proposer, seed 1, where 328 is healthy | 912 | 362 |
| 16 processes, 300,000 prefixes, three seeds alternately, steal under 1.7% | 984; 927; 1,028 | 489; 453; 474 |
| 120 nodes on separate machines, paused proposer, no subscribers | 885, with subscribers | 357, as without a fault |

The second row compares `93254451` with the code of entry 1221. The first two seconds of those runs have a p99 of 370 to 500 ms without any fault. At 16 nodes the proposer is also the ingress of half of its region's clients,
which wait for their hedge: 574 ms in that region, and 256 to 300 ms in the others, simulated.

The healthy path pays one more copy of each forward, and up to ten keep-alives per second to each node. The simulated healthy window stayed at 274 ms for 16 nodes. In the runs of the second row, the host used 775 and 772 processor seconds.

## What failed

All figures are single simulated runs.

| First version | Result | Change |
| --- | --- | --- |
| Any message of the proposer ends the silence, and direct ones come every 100 ms | A faulty standby and faulty aggregators made regions vote in the next range. The honest proposer lost its term: 1,836 ms. | A direct message every 50 ms: 558 ms, and no takeover |
| The same with a timeout of 160 ms, which needs no further messages | 312 to 436 ms outside the proposer's region, against 256 to 300 with 80 ms | 80 ms, and 160 only after a false takeover |
| The elected node can always take the role, and yields if its own clock shows a pause | With stolen time, it did not notice pauses between signing and sending, and as the standby it displaced a working proposer after its own pauses: 1,696 ms, against 730 without a standby | The incumbent has the priority, whichever node that is, and yields to notices from half of the nodes |
| Nodes store any proposal of a lower range | The proposer built a false takeover's proposals, and had to start its chain again | Only the ancestors of a stored proposal |
| The standby gets its flow-control window when a node follows it | Its first 330 kB waited a round trip for a window of 136 kB: 452 ms at 120 nodes | It always has a window: 388 ms |
| Each takeover restarts the forwards' timers | By reading: a faulty proposer could move the role for ever, and ignored requests would never enter a lane | Once in 2 s |

With `--steal-percent 38` on 16 nodes, five seeds gave windows of 548, 730, 652, 708 and 584 ms without a standby, and 548, 834, 662, 766 and 576 with it, at up to four takeovers in 10 s. So false takeovers are cheap, but not free.

**Not built.** A standby that dies for good is replaced only by the next election. A third node would need its own ranges, and an order of priority among three.
Nodes could follow the standby without their own timeout if the proposer could revoke it, but each revocation would then cost an attack's worth of delay, and noisy hosts would revoke honest standbys.

**Changed tests.** Five tests that killed the proposer to get an election now stop its standby too, as do the scenarios with faulty successors. `continue_in_next_term_after_maximum_sequence` uses the last sequence of the proposer's range.
