# One command per routine change

**Problem.** Adding an operator took six steps, and an edit that someone had left in the specification rode along with the next change.

| Where the command gets the plan | Assessment; only the last was built |
| --- | --- |
| Edit the current cluster file | The specification goes stale, so the next `assemble` restores a revoked operator. A new beacon also needs the nodes' encryption keys, which only their `.pub` files have. |
| Edit the specification first, then run the old steps | A refused change leaves the edit behind |
| **Edit it in memory, and write it once the epoch has begun** | `toml_edit` keeps its comments |

**Drift.** My first idea was to require that the unedited specification equals the cluster. That refuses a rerun whose epoch has begun, and a rotation whose `.pub` file was overwritten.
The command instead lists the differences of the edited one, and each must lie in the edit's own fields.

**Reruns.** Each edit is idempotent, and names resolve against all epochs, so a second `revoke-operator` succeeds and a typo fails. Two assemblies differ in their beacons, and a remote signer has reviewed one hash.
So a rerun resumes `pending-plan.toml` if it has no reviewable difference from a new plan. Another command may replace that file only while it is a plan.

**Added refusals.** An operator's id cannot pass to another key, since the table and the archive name authors by id. A node cannot return to a retired key. A command that would revoke its own credential fails, also in a dry run.
