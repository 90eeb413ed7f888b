# A clock jump deleted the archive

**Found** by the operations tester (a model). With the nodes' clocks 8 days ahead for 3 s, the archiver deleted every closed segment.

**Cause.** Retention followed the greatest certified timestamp.

**A first fix** let that time advance at most twice as fast as the archiver's monotonic clock. An archiver that started during the jump still deleted everything (K74),
and a lasting jump halved the retention. The archiver's wall clock would not help, since it may follow the same wrong time server.

**Fix.** A segment expires once the later ones were recorded for the retention period, by the monotonic clock. `retention.state` holds the durations of the closed segments,
and that of the open one follows from its views. Computing them all from the views would read the whole archive at each start.

**Cost.** After a downtime, expired segments stay longer, but the archive holds no more recorded time than before.

**On a full disk** the certified time still decided (547), so an archiver that started in a jump without space deleted its oldest segments. A full disk restarts it again and again, so it does start in any jump.
`uptimes.state` now holds the host's uptime at the start of each segment, and a segment makes room only if that shows its age too. After a reboot the uptime is still a lower bound.
Cost: after a long downtime *and* a reboot, an archiver on a full disk exits until an operator makes room. A segment without that record, as of an earlier release, keeps the old rule.

**Tests.** `keep_segments_when_archiver_starts_while_clocks_are_ahead`, `expire_segments_by_recorded_time_whatever_the_clocks_and_restarts`,
`keep_times_and_segments_when_clocks_are_ahead_for_a_while`, `keep_segment_on_full_disk_when_archiver_starts_while_clocks_are_ahead`.
