# The start time under a wrong clock

**Found** by the relay tester (a model). A relay that started with a fast clock stayed unready after the correction. One with zeroed files and a slow clock served a cut-off node's older view.

**Cause.** A view counted as new if its timestamp was after the system time that the process had read at its start.

**Fix.** The start is the current system time minus the monotonic time since then, for gateways too. After damage, a view must also not be the first of its subscription, which shows without a clock that its source still advances. That costs one more view's wait after damage.

**That was not enough.** If `served-height` was lost too, a source that replayed views fooled a relay with a slow clock. The replay is byte for byte what a live source sent earlier, so nothing in a subscription can tell them apart.
Refusing timestamps ahead of the clock would strand a relay with a slow clock, and a replaying source can choose earlier views.

Reading the code showed three more gaps in that file, none of which needs a wrong clock. A damaged file counted as height 0, so a shortened log went unnoticed. A view that was stored just before a crash was served without being recorded.
And the file was never synced, so a power loss lowered it.

**Second fix.** `served-height` is synced before a view is served, also at a start, and damage to it is damage. Without it, a relay or a gateway takes its lowest height from a fresh read, which needs no clock.

**Cost.** A second sync per view, not measured. A relay that has lost the file waits for a quorum, so one that reaches only an upstream relay needs its operator. Its error says what to do.
A reviewer (a model) proposed to accept a zero-filled file beside an intact log. That was declined, since the fault that zeroes this file can also remove the end of the log.

**Tests.** `correct_start_time_with_clock`, `refuse_view_of_cut_off_source_after_damage_with_slow_clock`, `refuse_replayed_views_after_damage_with_slow_clock`, `refuse_stored_view_after_loss_of_log_and_served_height`,
`record_height_of_stored_view_before_serving_it`, and the end of the gateway's `write_and_export_while_another_process_holds_height_file_lock`. No test cuts a relay's power.
