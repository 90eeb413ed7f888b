# `revert` across a gap restored an older route with exit code 0 (S28)

**Found** by a reader of the manual (a model). While the archiver is down, operator 1 writes a route and operator 2 replaces it. `revert --operator 2` restores the route from before both.

**Cause.** The command took the last archived route for the replaced one. It printed the same warning for every gap, whether or not the gap mattered.

**Fix.** No node keeps a replaced entry, so the right route cannot be known. The command still removes the selected route, but names each prefix that has a selected change in a gap
and lies in another operator's scopes, and exits with 8. Without `--operator` the hidden changes are selected too, so the result is exact.

**A second run** exited with 0, since it took the first run's writes for later changes. If the first had failed after its writes, no result listed the prefixes. The operations tester (a model) found that.
A prefix now stays listed while only undos follow, and so does one of `unclaimed_routes` (`name_uncertain_prefixes_again_until_an_ordinary_write`).

**Cost.** Exit code 8 also where nobody else has written, and in each later run. An operator with two archivers can use the one without the gap.

**Test.** `name_prefixes_whose_earlier_route_a_gap_may_hide`, which fails without the fix.
