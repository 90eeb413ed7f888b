# A Python retry outranked a later write

**Found by** the reviewer of [663](663-python-above-future-versions.md) (a model), as its regression. Above a future version, a delayed retry restored a route that was withdrawn 2.2 s later.

**Cause.** Python added the large increment to its own undecided record too.

**Fix.** It adds 1 to a record, as Rust does. No cost.

**Tests.** `test_later_call_outranks_undecided_write_above_future_version`.
