# 400: Second reading of the changed fault tests

**Problem.** The new progress rules, request streams and fair limits forced changes to fault tests, and their authors judged them equally strict (journal 361).
A reader who wrote none of that code checked this at 46e66f6, by reading only: no test was built or run.

**Method.** A diff of the test directories misses unit tests, so a script compared every test body with 74aeff0 by name. 33 names were gone and 48 bodies differed.

## Weaker than before

| Test | Loss | Change that restores it |
| --- | --- | --- |
| `keep_honest_forwarder_of_announced_boot_records_connected` | Since 14ce911 a boot record in an announced batch is misbehavior. The forwarder bans all 21 attackers for at least 10 s, so most of the 40 s flood never arrives. | Delete the `announce_requests` call, and assert that the forwarder's `disconnect_count` is 0. Test the ban separately. |
| The other five `keep_*` tests of `forwarding.rs` that use `Announcer` | The workloads are equal, but a node now silently ignores an announcement with a wrong slot or term. They assert only that nothing happened, so they would pass then too. | Assert that each announced request that is new gets decided, and that no sender is banned. Where the test also submits them, count the target's `Offer` messages in the filter. |
| `limit_retries_under_overload_and_outage` | For 500 overloaded requests it allows 1,000 retries plus 22 per second; the old limit was 20 plus 22 per second. It no longer checks that each request was sent. | Its virtual-time counterpart keeps the old limit for immediate refusals, so only the next row needs a change. |
| `limit_retries_while_all_nodes_are_overloaded` | The old limit held for every request refused within 500 ms. With refusals after 150 ms, this test allows 2,073 copies, not 93. | Change `(150, 4 * 500)` to `(150, 20)`. The test's comment says that the client would fail that. |
| `report_unavailable_after_trying_all_regions` | The old test required exactly 16 submissions, one per node. This one has no upper bound. | Assert `submissions.len() <= 16`, or the bound that the probe interval gives. |
| `forward_requests_that_only_previous_term_proposed` | An honest ingress now submits each request, so ordinary forwarding passes it. | None: the rule is gone, since announcements end with their term. No promise covers a request that only a faulty node holds. |
| `keep_second_aggregator_only_while_it_raises_the_score`, `keep_only_best_of_unproven_aggregators` (deleted) | The replacement tests only `find_best`. No unit test has an aggregator that delivers half of the votes, one that takes credit for another's batches, or voters that favor one. | Add those three cases to `aggregators.rs`. The load tests cover them only through a latency bound. |
| `serve_metrics_and_lookups_over_http` | It skips the alerts' `curlew_edge_` names. | None today: the only such name is asserted in `resolve_through_host_routes_and_report_unresolved`. |
| `refuse_ambiguous_or_oversized_text` | The case of 2 Mi empty lines was removed without a replacement. | Restore the input, and assert its present result. |

## As strict, or stricter

| Tests | Judgment |
| --- | --- |
| `replace_proposer_that_censors_one_request`, `commit_in_time_under_proposer_that_releases_requests_in_bursts` | As strict. The filters cover the new messages. In the second, offers pass as escalations did. |
| `commit_in_time_under_slow_proposer_that_keeps_its_term` | The 2 s limit is the same. The minimum strength of the attack fell from 900 to 675 ms, with the delay that the protocol allows. |
| `reunite_nodes_that_restart_in_different_terms`, `accept_late_requests_for_missed_term_as_proposer`, `keep_term_and_rarely_announce_with_long_round_trips`, `select_proposer_inside_or_outside_region_of_term` | As strict: still an exact term or region |
| `keep_honest_proposer_under_flood_of_late_boot_records`, `announce_on_time_after_announcement_to_ingress_alone`, `propose_request_whose_first_sender_is_banned`, `admit_quiet_operator_while_another_holds_twice_the_limit`; those of `failures.rs` and `sealing.rs` | As strict: new messages and signatures, with the same times and counts |
| `neither_verify_nor_keep_decided_requests_that_proposer_pads_batches_with` | It bounds the cost instead of requiring a ban. As strict for signatures and memory. |
| `succeed_despite_faulty_region` | Stricter: five overloaded nodes instead of four, and refused streams |
| `limit_failover_calls_during_outage` (merged) | Stricter: about 3,000 extra submissions instead of over 8,192 |
| `charge_rate_limit_only_for_authentic_undecided_requests` | As strict. It retries after `unavailable`, and still fails on a success. |
| `serve_stored_view_without_nodes_and_drop_torn_frame`, `serve_only_new_view_after_damage`, `withhold_view_until_write_succeeds` | Stricter. The first had asserted the rollback. |
| `synchronize_only_own_routes`, `fail_over_and_back_with_many_lists`, `skip_nexthop_ids_of_other_protocol` | Stricter: counts are still exact, and no address change prompts the cleanup |
| `change_and_delete_own_routes_that_audit_has_not_listed` | The same assertions. Notifications now tell the relay of those routes, so its name describes a state that is rarely reached. |
| `enforce_transfer_subscriber_and_connection_limits`, `close_least_recently_active_connection_at_limit`, `disconnect_client_that_stalls_in_header_body_or_response` | As strict: an eviction replaces the refusal, at the same limit |
| `bound_responses_of_client_that_stops_reading`, `bound_memory_of_incomplete_requests` | Stricter: the read must succeed while the other client is still connected |
| `exclude_lost_nodes_from_quorum_in_status` (deleted) | `count_only_voting_nodes_and_name_the_remedy` asserts more, though it does not restart all nodes at once. |
| `limit_each_operator_separately`, `count_signatures_towards_the_limit`, three tests of the verification queue (deleted) | Covered by `limit_operator_that_submits_through_all_nodes`, the tests of `admission.rs` and `serve_other_connection_beside_full_queue` |
| Tests of `timers.rs`, `pacing.rs` and `selector.rs` (deleted) | Their mechanisms are gone or rewritten, with new tests. |
| `refuse_corruption_inside_complete_record` | The missing NEXT_HOP moved to `treat_malformed_update_as_withdrawal`, as RFC 7606 requires. |
| The audit | Stricter: the Python client is no longer restarted at an epoch change |
| Unit tests of signatures, transfers, dumps, placement, receive windows and replay reports | As strict: changed interfaces |

**Lesson.** The first test was as strict when it was ported, and a later fix emptied it without touching it. A test that asserts that nothing happens must also assert that its attack arrived.
