# A dry run held the queue lock

**Found by** the reviewer of [511](511-replace-beside-an-earlier-import.md) (a model), as its regression. Later commands waited while a dry run's output was unread.

**Cause.** `drain` and `revert` took the lock also for a dry run.

**Fix.** A dry run takes none. No cost.

**Tests.** `wait_for_no_dry_run_whose_output_is_unread`.
