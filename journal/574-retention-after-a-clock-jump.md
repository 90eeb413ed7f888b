# A clock jump deleted the archive

**Found** by the operations tester (a model). With the nodes' clocks 8 days ahead for 3 s, the archiver deleted every closed segment.

**Cause.** Retention followed the greatest certified timestamp.

**Fix.** That time now advances at most twice as fast as the archiver's monotonic clock. Its wall clock would not do, since it may follow the same wrong time
server.

**Cost.** An archiver that starts during the jump cannot tell it from a long downtime, and still deletes the expired segments.

**Tests.** `keep_times_and_segments_when_clocks_are_ahead_for_a_while`. `keep_segments_when_archiver_starts_while_clocks_are_ahead` is expected to fail.
