# Slots are forgotten at a restart (S35): not fixed

**Found by** a reader of entry 411 (a model), and now reproduced in the simulator. An ingress announces with a clock that is 5 s ahead, and restarts with the right time. Its new slots overlap the old ones.
A faulty proposer broadcasts that conflict, and 20 s later still censors the ingress and keeps its term. Without the restart, the request commits. A client that fails over leaves that ingress.

**Cause.** A node keeps its signed slots only in memory, and a conflict lasts for the term.

**No fix was built.**

| Option | Drawback |
| --- | --- |
| Log the slots | A new record in the stored format, and a sync before announcements. A lost disk still forgets them. |
| Start after the last view's timestamp | It misses a clock that was ahead, as in the test |
| Let a conflict expire | Each faulty node can then make the proposer broadcast again and again, and the ingress is still censored until the expiry |

**Tests.** `commit_announced_request_after_clock_step` passes. `commit_announced_request_after_clock_step_and_restart` is an expected failure.
