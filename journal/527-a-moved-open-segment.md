# The archiver appended to a moved segment

**Found** by the recovery tester (a model). After the newest segment was moved away, as the error advises, no later view entered the archive, and the archiver
stayed ready.

**Cause.** It kept the descriptor and never looked at the path again.

**Fix.** Before each batch it compares the device, inode and length at the path with its own. On a difference it starts a segment that follows a gap.

**Cost.** Two `stat` calls per batch.

**Tests.** `start_segment_once_the_open_one_is_moved_away`.
