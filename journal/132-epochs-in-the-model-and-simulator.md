# 132: Epoch changes in the model check and the simulator

**Problem.** Both stopped at the seal. Entering an epoch was covered by an induction argument, and by process tests without liars or disk faults.

## A second model

The first model has 3.7 million states with a seal, so I did not try to multiply it by a second epoch. Its table of one update also cannot express a withdrawal.
The second model drops the fence and has one prefix with four values. The stall of journal 130 is no safety violation, so it has a progress property too:
from each state it takes only the steps that honest members take by themselves, and expects all of them to vote. Five of its ten rules are caught only by that property:
storing before signing, keeping stored tables, naming new members, fetching, and discarding a collected table.

| New epoch's heights, restarts | States | Time (2 threads, load average about 25) |
| --- | --- | --- |
| 1, 0 | 86,496 | 0.4 s |
| 2, 0 | 1,354,998 | 4.7 s |
| 1, 1 | 2,971,581 | 7.9 s |

I expected that keeping a collected table would bring a route back. It cannot, because every adoption checks a root: the node just never catches up.
Voting without the starting table also gave no counterexample at first, since every quorum holds an honest member that stored it. The rule matters once a stored table
can be damaged, so the model got that fault.

## The simulator

Two epochs in one network would need an epoch in every link and check. Nodes of different epochs exchange nothing, so all processes stop instead, and each enters the new epoch
at its next start, through the production `Handover`. A node that lingers in the old epoch looks like one that is down. A quarter of the seeds then repeat their whole fault schedule.

| Mutation of production code | First failing seed of 150, 4 nodes |
| --- | --- |
| A missing starting table makes the disk lost | 4 |
| A fetched table is ignored | 4 |
| A fetched table is not logged | 13 |
| A table of a collected epoch is kept | 49 |
| A cold start without the starting table | None: the fetch wins the race. A new scenario delays the only holder, and catches it. |
| The epoch record omits the collected tombstones | None. Only the unit test in `handover.rs` targets it. |

**A real bug**, in 2 of the first 3,500 seeds. A member that missed the change catches up from its old table, which has height 0, and recorded the result as "the delta since height 0".
A node with an *empty* disk also has height 0. It got that delta, failed the root check and banned an honest peer. The delta's base is now at least the starting height,
and a scenario fails without that line. After it, 4,000 seeds at 4 nodes passed, with 1,008 epoch changes.

## Decoders

Five new fuzz targets cover backups, starting tables, seal messages, height files and link probes. Random edits never pass a checksum, so the file targets can also frame a
mutated payload themselves. Their 21,000 seeded mutations found nothing, and neither did 20 s of libFuzzer on each (2.0 million inputs in all).
