# The mutations, the model check and the seeds at `4001e764`

**Mutations.** The six of entry 162, in one temporary build. Each test passes without its mutation.

| Mutation | Test | Failure |
| --- | --- | --- |
| Quorum one too small | `pass_seed_sample_and_reach_every_recovery_path` | `quorum`, seed 5 |
| Vote before fsync | `withhold_vote_until_fsync` | `fsync` |
| No inclusion check | The seed sample | `inclusion`, seed 0 |
| No fence | The seed sample | `fence`, seed 0 |
| No operator signature check | The seed sample | `validity`, seed 1 |
| A client accepts a lower height | `never_read_backward_after_restart` | A read returns sequence 0 after 1 |

**Model check.** All eleven rows of `docs/model-check.md` found no violation, with the state counts listed there.

**Seeds.** Of `simulate --seeds 0..100000`, 99,991 passed. Seeds 30985, 36676, 45076, 48118, 58652, 65462, 83756, 97479 and 98755 failed.

All nine fail the check `blame` in their second epoch: an honest node bans an honest proposer for 10 s. A term can have two valid certificates. The planned one signs the plan's hash and encodes its proposer.
An election for the same number signs the cluster's hash, and draws another. Nodes that hold different ones take each other's proposals for forgeries.
The traces of 36676 and 48118 have both certificates. The epoch changes of 30985 and 45076 also planned a term, and the other five were not traced.

Safety does not depend on a single proposer, but a seed stops at its first failure, so these nine checked nothing after the ban. The bug is [open](../docs/known-issues.md). Elections could skip the numbers that a plan can encode, which is not built.
