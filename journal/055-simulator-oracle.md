# What the simulator checks, and whether it can fail

**Problem.** Comparing the certificates that nodes build finds a violation only if the simulated attacker also assembles it.

**Choice.** The oracle counts every faulty node as a voter for every header, so it checks all certificates that any attacker could build from the
honest votes sent. It also checks each local rule where it applies, from log records and messages alone.

**Mutations**, applied temporarily, on seeds 0 to 199 with 4 nodes:

| Mutation | Seeds that catch it | Check |
| --- | --- | --- |
| Quorum one too small | 168 | `quorum` |
| Vote sent before its sync | 199 | `fsync` |
| No inclusion check of pending requests | 94 | `inclusion` |
| No fence | 200 | `fence` |
| No operator signature check | 17, of which 2 also failed unmutated (see below) | `validity` |
| Log frames never synced | 85 | `recovery` 84, `comparability` 1 |
| No directory sync after the snapshot's rename | 23 | `recovery` |

The local rules matter. With no fence, and the oracle's check of voting before the fence removed too, only 1 of 200 seeds ended in a comparability
violation; 54 stopped earlier on other checks.

At 120 nodes, three random seeds did **not** catch a quorum of 79. The scenario with 39 twins and a 41/40 split did. Random schedules rarely produce an
exact count in a large cluster, so most seeds use small ones.

**Old disks.** Limiting liars and old disks to f in advance would never test the fence, whose job is to make further old disks harmless. So any
number of disks may be old, and one counts towards f only when it votes through a cold start.

**Cost.** Signatures are replaced by a checksum that adds up like BLS. CPU time per seed in a development build, at load average 80 and before
the replay behaviors were added: 36 ms at 4 nodes, 58 ms at 7, 178 ms at 16, and 5.2 s for one seed at 120. With those behaviors, 4,000 seeds of the
default mix took 123 s on 3 threads at load average 33.

**What failed.** The checksum first gave node 0 and operator 0 the same key, so a faulty node 0 could sign as that operator. The `validity` check
reported it in 5 of 1,000 seeds. The mutation runs above predate that fix. Three scenarios first failed because they counted the move of the proposer to the best
region, shortly after start-up, as a disruption; they now start after it.
