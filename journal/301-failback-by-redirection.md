# Kernel failback by redirecting a member

**Problem.** Failback of 2 million routes in 4,096 lists took 78 s, because each route moved (journal 124).

Tried with `ip -batch`: 1,024 groups, 100,000 IPv4 and 50,000 IPv6 routes, Linux 7.3, load average 47.

| Operation, per group | Time |
| --- | --- |
| Replace the group, `nexthop_compat_mode` 0 | 11.6 ms |
| Replace one of its members, mode 1 | 3.9 ms |
| Delete a member that only this group has | 0.7 ms |
| **Replace one of its members, mode 0** | **0.03 ms** |

**Wrong guess:** that mode 0 would make replacing a group cheap. Journal 040 had already seen a walk of the IPv6 table for each replaced object that routes use. No route uses a member directly.

**Chosen.** A member stands for a leading part of a list, so all groups that share it agree on where it should point. A failover still deletes one member. A failback redirects the surviving one,
with the mode cleared for that moment. The groups are then completed in the background by the old methods.

| Rejected | Why |
| --- | --- |
| Leave the mode at 0 | It changes other programs' route dumps for good. |
| Private members for each list | A carrier loss would delete 4,096 objects, at 0.7 ms each above. |
| Spare copies of the primary in each group, so that failback is a deletion too | A carrier loss deletes all copies. |

**Loading.** Requests go 128 to a datagram, without acknowledgements, on a blocking socket. A second thread sends while the first encodes. A pass over the table in key order replaces the set of pending prefixes.

`edge_benchmark kernel`, development build, nice 10, one run each on 8 shared cores. Wall times at these load averages mostly measure the scheduler.

| Routes; load average | Load | Bare loop | Failover: report, carrier | Failback: report, carrier | Groups complete |
| --- | --- | --- | --- | --- | --- |
| 200,000; 30 | 2.02 s | 1.31 s | 0.13 s, 0.21 s | 0.23 s, 0.14 s | 1.3 s |
| 400,000, `--distinct-backups`, under `perf`; 68 | 9.10 s | 4.48 s | 0.29 s, 0.53 s | 0.80 s, 0.68 s | 7.5 s |
| 2 million; 62 | 26.1 s | Not reached within the run's 400 s | 0.21 s, 1.24 s | 0.91 s, 1.25 s | 65 s |

In the profile of the second run, 67% of the writing threads' samples are in the kernel. Its top functions resize the IPv4 trie and build each route's notification.
