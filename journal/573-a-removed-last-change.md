# `history` missed a removed change

**Found** by the operations tester (a model). With the frame of a prefix's last change cut out, `history` showed the older route and exited with 0.

**Cause.** It rebuilt tables only up to the last change that it had found.

**Fix.** It rebuilds every table, and verifies the last view.

**Cost.** `history` now joins all deltas of the archive instead of only decoding them. Not measured.

**Tests.** `refuse_history_whose_last_change_was_removed`.
