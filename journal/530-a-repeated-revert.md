# A repeated `revert` restored the mistake

**Found** by the recovery tester (a model). An operator ran `revert --operator 1 --since 15s` twice, and the second run undid the first.

**Cause.** The age was resolved anew, so the period held the undo but no longer the mistake.

**Fix.** A run with an age stores its times in the `state_directory`. The same command keeps them if its age reaches back to that run. It renews that record while it writes, and at its end.

**A regression** of this fix is in [708](708-a-failed-revert-widened-the-next.md).

**Cost.** One small file for each distinct command. Another age or another `state_directory` is a new selection, and can undo a revert.

**Tests.** `change_nothing_in_second_revert_with_the_same_age`.

**Rejected without building.** Skipping changes with an undo's version needs no file, but `drain` uses the same versions, and must stay revertible.
