# A wider `revert` kept the wrong route

**Found** by the operations tester (a model). A revert with too late a `--since` restored an earlier wrong route. A second one with the right time kept it, and
exited with 0.

**Cause.** The first revert's update counted as another operator's decision.

**Fix.** An update with an undo's version, whose route a selected change wrote last, continues that change's run if it replaces a selected change. If it
replaces an unselected one, it may as well be a `drain` of that operator's route. It then stays, is listed in `reinstated_routes`, and the exit code is 8.

**Cost.** One hash table entry for each selected route. Undos of earlier releases are recognized only where their version equals the current rule.

**Tests.** `find_selected_routes_that_another_revert_has_restored`.
