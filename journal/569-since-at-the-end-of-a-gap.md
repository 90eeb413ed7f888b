# `--since` at a gap's end undid the gap

**Found** by the operations tester (a model). The refusal advised either end of a gap. With its end, `revert` withdrew a route from 5 s earlier.

**Cause.** A period includes its start, and the view at a gap's end holds all changes of the gap.

**Fix.** That value is refused too, and the message names the nearest valid times.

**Cost.** A script that passes a gap's end must add a microsecond.

**Tests.** `refuse_period_that_starts_at_the_end_of_a_gap`.
