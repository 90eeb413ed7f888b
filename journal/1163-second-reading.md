# Second reading of the tests that the redesigns changed

A model-made reading of the differences from `a757eb7` to `6d21846`, and of the lanes at `6a1797a`. Nothing was built or run. It found no way to lose a saved update or to give a wrong answer.
It found weaker tests, one weaker liveness rule and two inexact promises. Later commits may have fixed them.

## The client's failover tests are weaker

`8898f65` changed these in `crates/curlew-client/src/client/submit/tests.rs`. No journal entry mapped them, and no known issue keeps an old bound.

| Test | Before | Now |
| --- | --- | --- |
| `bound_delay_by_faulty_home_region`, evidence of P5 | Maximum 1,500 ms; p99 405 ms after 10 s | 1,700 ms for every attack; p99 800 ms for attacks 4 and 5. One attack is new. |
| `find_node_that_starts_to_work_during_outage` | Within 2 s, from 6 s after the node works | From 15 s after |
| `report_unavailable_without_quorum_and_commit_soon_after_heal`, evidence of P4a | After killed nodes return, a commit within 1 s, and 230 ms from 2 s on | 1.5 s; 405 ms from 2 s on, and 230 ms from 3.5 s on |
| The same, and `leave_failed_home_region_and_return_after_heal` | One outage loses requests silently | It is replaced by a pause that answers everything at the heal |
| `commit_through_any_single_working_node`, `find_working_node_before_short_deadline` | Any one node of 16 is found | Any whole region is found |
| `report_unavailable_after_trying_each_node_once`, and `report_unavailable_after_trying_all_regions` in `tests/failover` | All 16 nodes are tried before `unavailable` | Eight regions are |
| `connect_to_each_refusing_node_once_per_outage` | One connection per node; all 120 in 60 s | Two connections per second without end; all 120 in 180 s |
| `open_no_more_streams_and_commit_after_outage_despite_false_denial` | 10 s of extra requests; 9 to 14 connections | 11 s; only the general limit of two per second |
| `add_little_load_and_no_connection_while_latency_varies_around_timeout` | `rate + 72` extra requests | `rate + 9 * rate / 8 + 45`, which is 1,107 instead of 572 at 500 requests/s |
| `limit_retries_under_overload_and_outage` | A burst of 3,000 | 3,500 |
| `leave_draining_region_without_repeating_requests` | 405 ms | 410 ms |
| `send_each_request_once_and_spread_clients_over_region` | One node | Any node of the region |
| `send_backlog_at_minimum_share_unless_latency_is_low` | A backlog's minimum share | Deleted with its window |

Some follow from the limit on connections, and every run now checks that limit. The simulator's `open_no_connections_for_late_receipts` changed only its precondition.

## Lanes

**Replays can stop the timing of an honest lane.** `Throttle::charge_batch` charges every request of a lane's batch to its operator, also decided and repeated ones. `OperatorShares` did not, and its test
`find_excess_only_above_both_rates_and_not_from_repeated_requests` has no successor. Neither has `count_only_new_requests_as_load`. So faulty owners can drain an honest operator's bucket by replays.
One request that finds it empty makes its honest ingress busy for about 200 ms, and `has_overdue_batch` skips that whole lane meanwhile, with the requests of all other operators.
The old exemption applied to one operator, and only while the cluster decided more than the peak. A faulty proposer could use the new one to delay a lane that only its owner times.
The bucket refills by two requests per millisecond, so the attack needs a simulation. An operator that really exceeds 2,000 requests/s needs no replay, and P5 lists no such limit.

| Test in the simulator | Before | Now |
| --- | --- | --- |
| `replace_proposer_that_censors_one_request`, evidence of P5 | Four accomplices ignore announcements throughout | They stop at the first term vote. Entry 1022 does not list this. |
| `commit_in_time_at_each_delay_of_announcements_until_term_ends` | A delay of 400 ms keeps the term | 200 ms must. The 2 s are unchanged. |
| `keep_term_when_each_node_alone_gets_an_announcement`, and of a busy proposer | 810 requests, and each node's acceptance is counted | 390 requests, and only their decision is checked |
| `keep_honest_forwarder_of_announced_boot_records_connected` | Rounds of 1 s | 1.33 s, so a quarter less load |
| All load tests | 23 µs per batched signature | 18 µs at 200 and 11 at 2,000. Messages, wake-ups and pairings cost more. |
| Load tests without restarts or safety checks | Write the log | Discard it |

Four unit tests of `load.rs` and `admission.rs`, and those of deadlines and slots, went with their mechanisms. The other mappings of entry 1022 hold. Five expected failures now pass with their bounds unchanged.

## Python

55 tests were deleted or renamed, and entry 1140 has no mapping. Many have a Rust or Python successor by name; their bodies were compared only in part.

| Test | Before | Now |
| --- | --- | --- |
| `test_write_to_silent_nodes_fails_within_promised_time` | 3.2 to 3.5 s | `test_running_and_queued_writes_fail_on_silent_nodes` checks no time. The README still promises 3.3 s. |
| `test_write_beside_new_prefixes_of_full_table_returns_in_promised_time` | Under 2 s; one case was an expected failure | Its successor checks that the write does not wait for other batches, but no time. The known issue is removed. |
| `test_wheel_builds_from_source_distribution` | In the test command | `scripts/check-python-package`, which no other script runs |
| `test_connection_refuses_oversized_reply_before_buffering_it`, `test_call_leaves_ended_epoch_before_timeout_of_silent_node`, `test_client_verifies_epochs_before_its_cluster_file` | | No successor was found by name |

## Relays

| Test | Before | Now |
| --- | --- | --- |
| `admit_transfer_while_other_credentials_hold_one_each`, and three unit tests of `transfers.rs` | A reader is admitted although each slot has another credential; idle and overlong transfers end | 64 credentials share 512 slots. Entry 1100 records that the turns are deleted. The case of 512 credentials is untested, and `transfers.rs` has no timeout. |
| `restore_compatibility_mode_only_if_a_relay_cleared_it` | No next-hop object remains | The relay's own may remain |

## Expected failures and promises

- No new `#[ignore]`, skip or expected failure was found. The new `should_panic` of `refuse_body_of_other_requests` tests an assertion. Every test that the promises and known issues name exists.
- With lanes, `docs/known-issues.md` still names `keep_latency_promise_under_selective_proposer_after_outage`, which is no longer expected to fail. The faulty home region of that line then has no test.
- **P5** loses two exceptions with lanes, and gains one: a selective proposer with "proposals that get no certificate". It has neither a known issue nor an expected failure.
- **E1** says that a relay never serves an older view, also after a restart. `Subscribe` and `GetSnapshot` now serve a view before its sync, so after a crash the relay can serve a lower height than it has sent.
  A client with a height file refuses that, so P2b holds. E1 lacks the limit.

## The safety rules

| Change | Finding |
| --- | --- |
| The safety crate | The acceptor, chain and seal have the same conditions. A cold start is stricter: no certificate may be unverified. |
| Lagging collection | The argument holds, since rank starts with the epoch, and the model has the case. The model has no origins, leases or drains. |
| The log repeats tombstones only during a snapshot | Sound: `Storage::open` restores `Snapshotting`, and a later segment holds only valid requests. The unit test covers `build_change`, not that condition. |
| Requests and links across an epoch | Requests are verified again, and no refusal is final. Links carry an epoch count. Neither is in the model or the simulator, which restarts its processes. |
| The receipt delay counts from the heal | The guard against removed nodes is weaker above a round trip of 200 ms, and ends at 267 ms instead of 300. Entry 1120 has the formula; its firewall experiment was not repeated. |
| IFMA signatures | Zebra decides each rejection, but an acceptance rests on an alpha library alone. One wrong acceptance would break P3. The comparison tests cover its AVX-512 code only on such a processor. |

Not read in depth: the selection among origins, the table loader of a restart, the harness's changed history checker, and the lanes' repair.
