# A change of source left no gap

**Found** by the operations tester (a model). While the archiver left a hung node, in about 1.5 s, a route was written and replaced. `revert` restored an older
one without a warning.

**Cause.** Only restarts, transfers and intervals over 3 s were gaps.

**Fix.** The first view of each subscription follows a gap if it changes a route. The missed route is not recovered, since a node sends only the merged delta.

**Cost.** More gaps, and so more alerts, in a busy table, also at epoch changes.

**Tests.** `mark_changes_during_a_change_of_source_as_gap`. A first test with a restarted node also passed without the fix, and was removed.
