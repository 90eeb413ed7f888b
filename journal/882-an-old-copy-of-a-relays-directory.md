# An old copy of a relay's directory (S26)

**Found by** a model that read the code. A relay that started from an old copy served that view and wrote it to the kernel, although its sources were reachable.

**Cause.** It served the stored view before it asked anyone. Entry 499 had argued only the case without a source. Nodes and gateways already wait.

**Fix.** A starting relay stores the views that arrive, and serves none until one was proposed after its start. It serves the newest stored view once a search for a source fails, after 3 s without a chunk, or after 30 s.
Without the last limit, one faulty source could keep a cut-off relay from serving, by sending valid chunks slowly.

The reviewer of these fixes (a model) showed that after a reboot the first search can precede the pins, and fail. A relay with a kernel table therefore always waits the 3 s (`keep_catching_up_after_search_that_precedes_pins`).

**Cost.** After every restart, lookups answer 503 and kernel routes get no failover until the first new view. That takes 3 s where sources are silent or have no quorum, and up to 30 s during a table transfer. After a reboot the kernel table is empty for that time.

**What remains: no fix is possible.** Take a relay that is stopped at the time of the copy, and restarted where no source delivers. E1 and P4b require it to serve its view. A relay that ran on, and got the copy back, has the same files, the same clock
and the same messages. A record outside the directory only moves the problem to a copy of the whole disk. Any finite wait leaves this case, and an endless one breaks E1 at every restart in a cut. So the view is served with its true age, and the relay is not ready.

**Tests.** `serve_no_older_view_from_old_copy_beside_reachable_source` failed before the fix. `serve_no_older_view_from_old_copy_without_source` is an expected failure.
