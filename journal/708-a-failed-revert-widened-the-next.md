# A failed `revert` widened the next one

**Found** by a reviewing tester (a model), in the first fix of [530](530-a-repeated-revert.md). The run after a failed one undid 62 routes instead of 1.

**Cause.** A failed run counted as writing for 10 minutes, so the next one kept its period.

**Fix.** A run renews its record every 500 ms, and at its end.

**Test.** `select_new_period_long_after_a_failed_revert`.
