# An appended metric was ignored

**Found by** the tester of [761](761-an-export-with-an-appended-column.md) (a model), as its regression. Every route got the metric 0.

**Cause.** The column of `last_prefix` was ignored whichever column followed it.

**Fix.** Before a value column it must be empty again. Cost: that file is refused.

**Test.** `ignore_no_metric_that_is_appended_to_export`.
