# Routes that a full disk did not record (S20)

**Found by** a model that read the code. A gateway imported a route while its log could not be written, and restarted. The route then looked like another gateway's, and stayed for ever.

**Cause.** After a failed write the gateway went on importing (461). Each start also replaced the whole log, so it could not even use the rest of the file's last block.

| Option | Objection |
| --- | --- |
| Mark the log as incomplete, and then claim every tagged route of the operator | It withdraws the routes of another gateway with that key (C13). |
| Delete a placeholder file when the disk fills | Whatever filled the disk takes that space too. |
| Submit a route again if an older record has it | That record does not show the new request, which may be decided after a restart. |
| **Submit no unrecorded announcement, and preallocate the log** (built) | The reserve is finite. |

**Fix.** An announcement is submitted only after its claim is synced. Otherwise it counts as a withdrawal, like a forbidden route, since the router has given up the previous next hop. It is retried every 10 s.
The log keeps 16 MiB allocated behind its end, a start appends to it, and a compaction that does not fit is postponed.

**The same mistake.** A log that was removed while open took appends that nobody would read. Each save now checks that the path still names the file, and otherwise writes a snapshot, if need be into a new directory.

**Review.** The reviewer of the relay fixes (a model) found two regressions. Ext4 keeps the blocks of a failed allocation, so the reserve filled a nearly full disk: it now takes at most a quarter of the free space.
And a torn last append made the log need a snapshot, which did not fit: it is now cut off.

**Cost.** Availability. New and changed routes are absent once the reserve is used up, which by the size of the records takes about 80,000 changes. They are absent at once if the disk was full at the first start or at the upgrade,
or if the file system cannot preallocate. So the script of 669, a first start on a full disk, now exports but does not import. A large pass syncs once per request instead of once per window, which was not timed.

**Tests.** `withdraw_unrecorded_route_after_restart_with_unwritable_log`, `import_and_withdraw_across_restarts_on_full_disk`, `withdraw_while_log_cannot_be_written_and_import_routes_later`, `store_claims_again_after_removal_of_open_log`. All failed before the fix.
The first used to wait for the unrecorded import, and now waits for two failed writes. The third replaces a test that required such an import.
