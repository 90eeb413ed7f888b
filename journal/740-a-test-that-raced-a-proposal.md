# A test that raced a proposal

**Found by** CI: `count_age_of_revert_from_present_during_stall` timed out, after it had passed every local run.

**Cause.** The test was wrong. It needed a fresh read to succeed in a partition, which happens only if the cut has interrupted no proposal.
It cut again until that held. Each failed attempt took a read's timeout, so 60 s allowed only a few, and each followed a write by about the same time.

**Fix.** The test checks that `revert --since AGE` counts from the present, not from the newest view. That needs no stall: a view has the timestamp
of its proposal, so it is at least one round trip (60 ms) old. `--since 50ms` must therefore be an empty period on any machine, at any load. The product is unchanged.

**Test.** `count_age_of_revert_from_present_instead_of_newest_view`. It fails if `revert` takes the view's timestamp as the present.
