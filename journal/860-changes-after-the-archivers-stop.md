# A `revert` within 3 s of the archiver's stop saw no gap

**Found** by a model that read the code, and reproduced on real processes in two ways, both with exit code 0. After the archiver was killed, a correct route and then a wrong one were written.
With a `--since` between them, `revert` undid both. With `--operator`, it restored the route from before both.

**Cause.** The command appends its fresh read to the archive as one more view. That view followed a gap only if it was over 3 s newer than the last archived one.

**Fix.** It follows a gap whenever it changes a route, unless the archive has a later view without a gap. That alone would report a gap under any load, since a running archiver is always
a little behind. So the command first waits until the archive has reached its view, for at most 3 s.

**Cost.** Up to 3 s if the archiver has just stopped, or the directory is a fresh copy. The two cases now exit with 2 and 8.

**Tests.** `mark_unarchived_changes_as_gap_however_recent`. `wait_until_running_archiver_has_stored_current_view` and `mark_no_gap_before_view_that_running_archiver_has_merged` guard against false gaps.
