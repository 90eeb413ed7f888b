# Suspended nodes after a forced recovery

**Found by** the core's reviewer (a model). All nodes were suspended during a forced recovery. When they resumed, they issued receipts for 18 to 120 routes before the new members' call arrived.

**Cause.** Only the start of a process delayed its admissions.

**Fix.** The ingress also delays them for 1 s after a gap of 5 s in its own polling. The reviewer's script then lost no route in three runs.

**Cost.** That second, after each such suspension.

**Limits.** Requests that were admitted before the suspension still commit. A virtual machine whose monotonic clock stops with it notices no gap. The runbook's rule to keep removed nodes off covers both.

**Test.** `delay_admission_after_suspension` checks the rule. No test in CI suspends real processes for it, since the outcome there is a race.
