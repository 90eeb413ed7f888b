# One stored route stopped a whole drain

**Found by** the operations tester (a model). With `192.0.2.1|127.0.0.1` in the table, `drain 192.0.2.1` changed none of 3,000 other routes and exited with 2, after a clean `--dry-run`.

**Cause.** The nodes accept such a next hop, but a writer signs none. The plan checked only the policy, so the whole batch failed when it was signed.

**Fix.** The plan leaves such a route out and names it, like one that the policy forbids. The exit code is 1, since other routes were submitted. `revert` uses the same plan. No cost.

**Test.** `test_drain_skips_only_route_with_impossible_next_hop`.
