# A wider `revert` kept a wrong route after a collection

**Found** by the operations tester (a model): the case of [570](570-a-wider-revert.md), where the narrower revert undoes a withdrawal whose tombstone has been collected.

**Cause.** An update counted as an undo only if its prefix had an entry before it.

**Fix.** It also counts with the version that an undo derives from no entry.

**Test.** `find_selected_route_that_another_revert_has_restored_after_a_collection`.
