# The mutations and the model check with lanes

The six mutations of entry 162, in one temporary build of the code of entries 1420 and 1421. Each test passes without its mutation.

| Mutation | Test | Failure |
| --- | --- | --- |
| Quorum one too small | `pass_seed_sample_and_reach_every_recovery_path` | `quorum`, seed 0 |
| Vote before fsync | `withhold_vote_until_fsync` | `fsync` |
| No inclusion check | The seed sample | `inclusion`, seed 0 |
| No fence | The seed sample | `fence`, seed 0 |
| No operator signature check | The seed sample | `validity`, seed 1 |
| A client accepts a lower height | `never_read_backward_after_restart` | The read succeeds |

All eleven rows of `docs/model-check.md` found no violation, with the state counts listed there.

Of 1,500 seeds, one failed: the simulated coordinator had taken a faulty node's forged view, which the real one verifies. It now refuses that.
