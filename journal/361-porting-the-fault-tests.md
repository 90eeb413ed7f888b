# 361: Porting the fault tests to batches and announcements

**Problem.** The rewrite removed escalations, quotas and bans for valid traffic. Each attack had to stay tested at least as strictly. Simulator tests that are not listed are unchanged.
No seed, cluster size or timeout changed.

| Old test | New test | Change, and why |
| --- | --- | --- |
| `replace_proposer_that_censors_one_request` | Same | The proposer also drops offers |
| `reunite_nodes_that_restart_in_different_terms`, `accept_late_requests_for_missed_term_as_proposer` | Same | Expect the exact failover term, since terms jump |
| `keep_term_and_rarely_escalate_with_long_round_trips` | `..._rarely_announce_...` | The same |
| `keep_honest_proposer_under_flood_of_escalated_boot_records` | `..._of_late_boot_records` | Uses `BootRequests` |
| `offer_escalated_requests_that_only_previous_term_proposed` | `forward_requests_that_only_previous_term_proposed` | Announcements end with their term, so a faulty node's own need not be decided. Each request now also has an honest ingress. Still one term change, and all are decided. |
| `ban_proposer_that_pads_batches_with_decided_requests` | `neither_verify_nor_keep_decided_requests_that_proposer_pads_batches_with` | No ban exists. The same 9 MiB, now of distinct requests, must cost no signature check and leave nothing pending. |
| `keep_honest_forwarder_of_escalated_boot_records_connected` | `..._of_announced_boot_records_...` | Sends the records both announced and as `BootRequests` |
| The other six tests with "escalat" in `forwarding.rs` | The same names with "announc" | Signed announcements in consecutive slots |
| `refuse_overload_without_term_change_while_peer_stops_reading`, `admit_quiet_operator_while_another_holds_twice_the_limit` | Same | The simulated node runs `Admission` |
| `commit_in_time_under_proposer_that_releases_requests_in_bursts` | Same | Delays every `Forward`, since none is marked as escalated |
| `commit_in_time_under_slow_proposer_that_keeps_its_term` | Same | Still 2 s for every request. The proof that the attack is strong was a median of 900 ms, which the new attacker does not reach; it is now 90% of `OVERDUE_TIMEOUT`. Measured: median 750 ms, maximum 1,125 ms. |

`slow` now ignores forwarded requests, and probes for the longest delay of announced ones. It first backed off only when a quarter of the nodes complained, and lost its term; now it does at the first complaint.
At the peak load it still loses its term within 3 s. `sustained_flood` has no quota to stay inside, so it sends all valid messages of `flood` and 4,000 votes per second.

**New oracle rules.** A cold start needs q nodes that have lacked a new view for 2 s, and a node that finds its disk old must have withdrawn its view. Putting the two old bugs back makes the oracle fail
`refuse_cold_start_in_healthy_cluster` and `withdraw_published_view_when_disk_turns_out_old`. That check was needed: my first rule for cold starts did not record adoptions, and accepted the bug.

An operator limited to 10 updates/s that submits through all nodes for 12 s gets 138 updates in requests of 1, 125 in requests of 25, and one request of 9,000.
