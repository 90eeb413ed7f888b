# An expired segment blocked a full disk

**Found** by the recovery tester (a model). After a downtime beyond the retention, the archiver could not restart on a full disk.

**Cause.** The last segment before a gap was deleted only if a new segment needed its space, not if an append did.

**Fix.** Both writes delete the oldest segment while the disk is full and all of its views have expired. A failed append is truncated and written again.

**Cost.** None.

**Tests.** `remove_expired_segment_for_append_on_full_disk`.
