# The rerun of a forced change dropped the first run's votes

**Found by** the reviewer of 507 (a model). A regression: if the survivors were gone at the rerun, their votes were lost although the first run had collected them.

**Cause.** Since 507 a rerun builds the starting table again, from what is reachable then.

**Fix.** Each forced run stores its table and requests in `PLAN.collected`, and the next starts from them.

**Cost.** One more copy of the table, written while the nodes are sealed.

**Test.** `keep_vote_of_restarted_survivor_below_client_height`.
