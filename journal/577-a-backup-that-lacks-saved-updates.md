# A backup that lacks saved updates (K77)

**Found by** the operations tester (a model). In a cut-off region, `admin backup` exited with 0 and lacked a route whose receipt was 5 s older than the command.

**Cause.** It made an ordinary read, which accepts a node's last view.

**Fix.** It makes a fresh read. The cost is that it needs a quorum. `--node` saves that node's view as before, which a forced recovery needs.

**Test.** `refuse_backup_that_may_lack_saved_updates`.
