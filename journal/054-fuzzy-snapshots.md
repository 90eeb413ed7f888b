# Fuzzy snapshots and the log limit

**Problem.** The log must be truncated without delaying votes. A slow snapshot of one pinned table retains every leaf that changes meanwhile. All nodes
log the same data, so a fixed threshold would make 120 nodes snapshot at once.

**Choice.** Each chunk is read from the newest published view. Join is idempotent, so the snapshot joined with the log is exactly the last adopted table,
and the certificate's root checks that at every start. The view must be a published one: a chunk from an unsynced adoption would put the snapshot ahead
of the log, and an ordinary power loss would fail the root check. The threshold is drawn from 50 to 100% of the limit for each segment.

**Measured once**, with `storage_benchmark` and 2 million entries. This was a development build at load average 25 on 8 cores, so only the ratios
mean much. The prefixes are consecutive, which compresses better than a real table.

| Step | Time | Size |
| --- | --- | --- |
| Logging a full transfer as one record | 3.1 s | 12.1 MB |
| Restart from that record | 1.2 s | |
| Snapshot without pauses | 0.90 s | 12.8 MB |
| Restart from the snapshot alone | 0.66 s | |
| Restart with a full log of uniformly random updates | 5.2 s | 48 MB |

**Open.** Replay dominates, and the 3 s target has not been shown for a full log; a release build on a quiet machine must decide. The limit of 24 bytes per
entry was estimated, not tuned. Halving it should halve replay and double snapshot CPU time. Raising `RECOVERY_JOIN_RECORD_COUNT` should
hash less, for more memory at start-up. Neither was tried.
