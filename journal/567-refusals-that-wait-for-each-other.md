# Refusals that waited for each other (K67)

**Found by** the history tester (a model). Without a quorum, the last of 40 lines of a stream got `unavailable` after 44 to 63 s.

**Cause.** The window shrank to one request, and each batch began its 10 s when it entered the window.

**Fix.** The 10 s count from the batch's issue. While the last attempt has failed, an older batch fails without one of its own. The same lines now failed after
10 to 13 s, in one run. Cost: a stream no longer commits, after a cut, the lines that it read over 10 s before its end.

**Tests.** `fail_batch_that_has_waited_behind_stalled_one_without_attempt`.
