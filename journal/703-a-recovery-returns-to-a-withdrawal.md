# `revert` missed a withdrawal to which a recovery had returned

**Found** by the operations tester (a model). A forced recovery took a revert back. The repeated revert exited with 0, and left the operator's withdrawal in force.

**Cause.** A recovery collects tombstones, so the planner saw no entry, and found no selected change in that. It also ignored a rollback to a selected entry that the archive had never held.

**Fix.** The first case is listed in `unattributed_routes`, and the second in `reinstated_routes`, with exit code 8. The command does not write these routes: without the tombstone,
the recovery may as well have returned to a time before the route existed.

A reviewing tester (a model) showed that this missed a withdrawal inside a gap. So every route from before the period that a recovery removes is listed too,
also if the recovery has only returned to a time before that route.

**Tests.** `name_unarchived_withdrawal_to_which_a_recovery_has_returned`, `name_selected_changes_to_which_a_recovery_may_have_returned`.
