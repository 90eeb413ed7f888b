# Suspected bugs of the relay

Models listed these from the journal and the code.

| Suspicion | Result |
| --- | --- |
| A compaction and a tombstone collection both write `snapshot.partial` | Reproduced by `store_collected_table_during_compaction`: the first thread still wrote after the store was closed. A new snapshot now waits for the running one, which delays that one view. |
| A crash loses a confirmed health report | Reproduced by `confirm_health_report_only_once_it_is_stored`: the answer was 200 although the file could not be written. The failover still comes first, but the answer waits for the sync, and is 503 if that fails. |
| A reboot loses the pins | Reproduced and fixed (534). |
| Nexthop ids wrap around | It has the cause and the fix of 504, whose test reaches the same state by a restart. |
| A full disk keeps stale routes | It does, and readiness shows it (`withhold_view_until_write_succeeds`). Serving an unstored view would break E1 at the next restart. |
| An old copy of a directory gives an older view | Fixed while a source is reachable (882). Otherwise no program can tell it from a relay that was stopped at the time of the copy, which E1 requires to serve. With a correct clock, it is not ready (`report_ready_after_restart_only_with_new_view`). |
| A slow clock gives a low age | Reproduced and fixed (720). |
