# A wider `revert` kept the wrong route

**Found** by the operations tester (a model). A revert with too late a `--since` restored an earlier wrong route. A second one with the right time kept it, and
exited with 0.

**Cause.** The first revert's update counted as another operator's decision.

**Fix.** An unselected update with an undo's version, whose route a selected change wrote last, is listed in `reinstated_routes` with the route from before that change,
and the exit code is 8. The operator writes that route. The command does not, because a `drain` can produce the very same entry.

**A regression** of this fix is in [709](709-a-revert-undid-a-drain.md).

**Cost.** One hash table entry for each selected route. Undos of earlier releases are recognized only where their version equals the current rule.

**Tests.** `find_selected_routes_that_another_revert_has_restored`.
