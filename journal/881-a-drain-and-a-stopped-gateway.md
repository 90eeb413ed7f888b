# A drain and a stopped gateway (S21)

**Found by** a model that read the code. A manual route overrode the router's, and both had one next hop. `drain` withdrew it while the gateway was stopped, and exited with 0. At its start, the gateway wrote that next hop again.

**Cause.** A route that a gateway holds back is in no view, and was in no file.

**Fix, for one `state_directory`.** The import log now records those routes. After its second read, `drain` looks for its prefixes in the logs of its `state_directory`, and counts a match in `imported_count`, so it exits with 8.
That is the reach of the records of undecided writes (C6). The packaged gateway has its own `state_directory`, so this does not help there.

**Cost.** Version 4 of the import log, and one record per held-back route on disk and in memory. A drain reads each local log once.

**Review.** The reviewer of the relay fixes (a model) found that the first form missed a prefix that another gateway had filled with a higher metric, dropped all results after one unreadable log, and did nothing in a dry run. All three are fixed.

**Attempt for other hosts, built and dropped.** The gateway remembered the version of an overriding route with the same next hop. A tombstone one version above that is what `drain` writes, so the gateway went on holding its route back. On a testnet with BIRD:

| Case | Result |
| --- | --- |
| The gateway had seen the override, and was stopped for the drain | The next hop stayed away. |
| The override came after the gateway had stopped | The next hop returned, and `drain` exited with 0. |
| `revert` undid an override | It writes the same tombstone. The prefix had no route 8 s after a restart, although the router announced it, and `revert` exited with 0. |

So the attempt traded a wrong exit code for a lost prefix. It also failed `fail_drain_that_gateway_undoes`. A version that marks drains would repair the third row, but not the second. That was not built: it must be above the lowest version, and so outrank some concurrent writes.

**No complete fix is possible.** Let the router announce the route while the gateway is stopped. The drain then has the same inputs as in a cluster without any gateway, where it must exit with 0.
The gateway has the same inputs as if the router had announced the route after the drain, since BGP has no timestamps, and then it must import it. Only a lasting list of drained next hops in the table would help, which is a new feature and a new signed format.

That argument covers only a route or an override that the gateway never saw. The expected failure is the first row, which a marked drain could fix, and it includes the packaged gateway.

**Tests.** `fail_drain_of_route_that_stopped_gateway_holds_back` and `count_only_routes_that_stopped_gateway_writes_after_drain` failed before the fix. `fail_drain_of_route_that_stopped_gateway_of_other_state_directory_holds_back` is an expected failure.
