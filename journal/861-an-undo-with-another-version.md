# A wider `revert` missed an interrupted one

**Found** by the operations tester (a model). A revert with too late a `--since` restored a leaked key's route. The wider one then exited with 0 and listed nothing, if the first had been killed and run again, or signed again in the next epoch.

**Cause.** The planner recognized an undo only by the exact version that a first run derives, and by a changed route. A second run outranks the first, and an update that is signed again keeps its version and route.

**Fix.** Any version at most 1,000,000 above the previous entry's counts, and so does any write in a gap, which hides its base. A gateway's does not.

**A cancellation** (the same tester). A `revert` or `drain` cancels an undecided write by signing the current route again, with a version just above that write's, which is in no view. That hid a leaked key's route too.
The entry equals that of a `route add` at the time of that write, so every unselected change that keeps a selected route is now listed, and stays listed until the route changes.
`revert --until` also reads a derived version as a time, and so cancels an undecided undo that was issued later. That stays, since such a write was never confirmed.

**Cost.** Exit code 8 also for an ordinary write of a selected change's route that changes nothing, is in a gap, or is within 1 s of the previous change. An operator cannot confirm a listed route by writing it again.

**Tests.** `find_selected_route_that_an_interrupted_or_unarchived_revert_has_restored`, `find_selected_route_that_a_cancellation_has_signed_again`. An older test took the version after an undo's for ordinary, and now uses one of 2 s later.
