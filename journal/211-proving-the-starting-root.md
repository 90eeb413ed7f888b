# 211: Signers verify the starting root

**Problem.** The promises assume an honest threshold of administrators. But a plan omits `starting_root`, and `admin sign --plan` accepted any value. During a change that the
others had approved, the one administrator who coordinated it could get the empty table signed, which loses every saved update. With one faulty node to serve it, any table would do.
This was found by reading. The attack was not run on a cluster.

**Options**, only reasoned about:

| Option | Verdict |
| --- | --- |
| Document that the coordinator is trusted | The threshold would then protect everything except the routes. |
| Members fetch a starting table only if f + 1 others hold it | Stops invented routes, but not a table that was stored before the seal. |
| Each signer seals the nodes and computes a root itself | Another quorum has other pending requests, and a liar can answer each signer differently. |
| **Nodes sign their seal replies, and each signer repeats the coordinator's computation** | Chosen. It reuses `build_starting_table` and needs no network: the proof carries the previous cluster file, which the reviewed plan names by hash. |

A faulty coordinator can still choose which replies and which view to use. An honest one faces the same choices through message delays, so the safety argument is unchanged.

**Cost.** `measure_commit_gap_at_two_million_prefixes`: 4 nodes on loopback, development profile, load average 22 to 36 on 8 cores, one run.

| Second signature | Commit gaps |
| --- | --- |
| `--key`, for which no proof is built | 0.14, 0.20 and 0.14 s |
| `--signer` through a local pipe, with the proof | 1.32 and 1.52 s |

A `--signer` without the proof was not measured. A remote signer also has to receive the table, and the pending requests of q nodes, which are not deduplicated.
Sending the table before the seal would hide most of the cost, but needs a signer that keeps state between its two runs.

**Limits.** A forced recovery has no quorum of replies, so its signers need `--force`. So do the signers of a rerun whose proof file is lost.
