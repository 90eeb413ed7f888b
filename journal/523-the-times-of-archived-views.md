# `revert` trusted forged and future timestamps

**Found** by the recovery tester (a model). Edited timestamps made `revert` withdraw a correct route or miss a wrong one, with exit code 0. After all clocks had
been a day ahead for 4 s, any `--since` selected every later change.

**Cause.** A view's time was the maximum of all earlier timestamps, verified or not, and it could never fall.

**Fix.** A query verifies, for each view that it uses, that view, its predecessor, and the views that set their times. `revert` also uses the first view, both
ends of its period, each epoch change and each segment's last view. A first pass finds clock corrections, and earlier views get at most the correction's time.
Voters accept any old timestamp, so a fall alone may be a faulty proposer's: it counts only after 2,000 views, or if it undoes an earlier jump and does not end
with another. The archiver paces idle views by their own timestamps.

**Cost.** Queries decode their segments twice, and verify a few more certificates per change. No format change. A faulty proposer that backdates into an earlier
gap looks like a correction while its views are the newest, or if it raises its timestamps in steps of 3 s until they are current. Gaps between views that a
query does not use are checked only by `verify`.

**Tests.** `refuse_forged_timestamps_that_move_a_change_or_hide_a_gap`, `keep_times_and_segments_when_clocks_are_ahead_for_a_while`.

**A failed attempt.** The first version did not verify the jump that a correction undoes. The first test showed that one forged timestamp then passed as a
correction.
