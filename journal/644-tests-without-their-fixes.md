# Tests that had never failed

We undid each fix, and ran its test.

| Undone | Test | Result |
| --- | --- | --- |
| Logging the end of a deficit (540) | `log_end_of_deficit_once` | Fails |
| The timestamp's lag (549) | `report_timestamp_lag_of_proposer_with_slow_clock` | Fails |
| Recovery of the previous view (563) | `serve_last_view_after_restart_in_epoch_without_view` | Fails |
| The gap at a new source (571) | `mark_changes_during_a_change_of_source_as_gap` | Fails |
| Slow clocks count for elections (600) | `replace_proposers_whose_clocks_are_ahead_of_half_of_the_nodes` | Fails |
| The discount of failed terms (514) | `commit_in_time_after_long_cut_under_proposer_that_signs_only_term_votes` | Fails |
| Its limit (514) | `grow_although_peer_returns_in_every_term` | Fails |
| The restart of a long chain (514) | Both tests of long cuts | **Pass.** The new `let_returning_node_vote_in_long_term_without_certificate` fails. |
| Keeping the oldest stream message (505) | `deliver_stream_message_that_needs_longer_than_send_timeout` | Fails |

The tests of entries 549 and 571 do not cover the callers: the node's driver and the archiver's recorder.

The simulator's send queue now discards its oldest message as the mesh does. Its nodes publish the views of earlier epochs, which the oracle checks against those epochs' votes
and for their order. The seed sample must reach that case.
