# The start time under a wrong clock

**Found** by the relay tester (a model). A relay that started with a fast clock stayed unready after the correction. One with zeroed files and a slow clock served a cut-off node's older view.

**Cause.** A view counted as new if its timestamp was after the system time that the process had read at its start.

**Fix.** The start is the current system time minus the monotonic time since then, for gateways too. After damage, a view must also not be the first of its subscription, which shows without a clock that its source still advances. That costs one more view's wait after damage.

**Still open.** If `served-height` is lost too, the clock is slow, and a source replays or lags by less than the clock's error, the relay serves older views. It then has no record and no clock, and the replay is byte for byte what a live source sent earlier, so nothing in the subscription can tell them apart. One fix is left to try: if `served-height` is lost, require a height at or above a fresh read. A relay that reaches only its upstream relay or region would then wait for a quorum. Refusing timestamps ahead of the clock would strand a relay with a slow clock, and a replaying source can choose earlier views.

**Tests.** `correct_start_time_with_clock`, `refuse_view_of_cut_off_source_after_damage_with_slow_clock`. `refuse_replayed_views_after_damage_with_slow_clock` is expected to fail.
