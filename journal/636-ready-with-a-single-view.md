# Ready with a single view

**Found** by the second reader of the relay's journal (a model), from the code. It was not run on real processes.

**Cause.** Readiness needed a second view only if the first was ahead of the clock. If the clock is slow by about the age of a cut-off source's last view, that view looks recent, and the relay was ready for up to `--max-age-ms`.

**Fix.** Relays and gateways always need a second view. The cost: readiness comes one view later, and a new relay that starts without a quorum is not ready, whatever its `--max-age-ms`. Lookups are unaffected. The reported age is still too low.

**Test.** `report_ready_only_after_second_view`.
