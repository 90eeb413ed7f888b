# A wrong clock after delayed answers

**Found by** reading [566](566-a-delayed-answer-confirms-a-wrong-clock.md) (a model), and shown in simulated time.

**Cause.** A busy writer kept for a minute a clock that only delayed answers had confirmed. Python also tried the local clock before its corrected one, so delayed answers undid a correction.

**Fix.** Such a result counts for 1 s, and Python tries its previous result first. Cost: over round trips above 500 ms, a busy writer compares clocks again each second.
Until a fast answer arrives, an error within the round trip stays: a delayed request and a slow clock give the same timestamps.

**Tests.** `synchronize_again_after_delayed_answers_although_receipts_confirm_epoch`, `test_delayed_answers_neither_postpone_nor_undo_correction`.
