# `revert` undid another operator's `drain`

**Found** by a reviewing tester (a model), in the first fix of [570](570-a-wider-revert.md). A second run could also change a route again.

**Cause.** The command took an update with an undo's version for an earlier revert, and overwrote it. A `drain` produces the same entry.

**Fix.** It lists the prefix in `reinstated_routes`, and exits with 8.

**Test.** `find_selected_routes_that_another_revert_has_restored`.
