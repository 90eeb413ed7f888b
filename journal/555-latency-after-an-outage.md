# Slow writes after an outage (K55)

**Found by** the matrix's `kill-all` and `partition-backlog` (entry 482).

**Cause 1.** At a low load there was no backlog at all: the first commit came 2.3 s after the restart, because a cold start waits 2 s.
That wait is for a failover, and for reports that could expose an old disk.

**Fix.** A node skips it if every peer has reported, it holds the newest view, and the restarting nodes have left fewer than q others. Then no certificate can form, and no report is missing.
Safety does not depend on the wait: an old disk in a cold start counts as faulty either way, and the model check has no time. The oracle checks the reports and the missing quorum. A second reader (a model) found that its first version omitted the reports.
The first version needed q current claims, and changed nothing: the first nodes to start ended that condition for the others.

We did not shorten the wait when a node is absent. It may hold the only proof that the other disks are old, and keeping data comes first.

**Cause 2.** A backlog starved the protocol threads, as in entry 558, whose fix applies.

| Simulated window, ms | Before | After |
| --- | --- | --- |
| `kill-all` at 500 requests/s; with gateways | 2,766; 3,100 | 1,474; 1,586 |
| `partition-half` with retries, at 4,000/s on 0.8 cores, seeds 1 to 5 | 2,176 to 2,800 | 1,932 to 2,234 with the tick alone, 1,522 to 1,814 with both changes |
| `kill-all` with retries at that load | Not run | **4,242** |

**Not fixed at the peak.** In the last row, clients open 3,600 connections per second, the first commit takes 2 s, and requests that are 1 s old by then wait with the backlog.
On real processes (Peak, 16 nodes, one run each), `kill-all` had 9,036 ms at 5% steal without the priorities of entry 558, and `partition-backlog` 7,057 ms at 18% with them.

**Tests.** `keep_latency_promise_after_restart_of_all_nodes`, its twin for gateways, `keep_latency_promise_behind_backlog_of_partition`, `wait_for_late_report_before_cold_start`.
Expected failures: `keep_latency_promise_behind_backlog_of_restart_at_peak`, `keep_latency_promise_after_restart_without_one_node`.
