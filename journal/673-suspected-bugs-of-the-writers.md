# Suspected bugs of the writers that stay

A model examined these by reading, and built no fix. The manual states each limit. The first four are reproduced by expected failures: `replace_undecided_write_of_other_state_directory`,
`withdraw_unrecorded_route_after_restart_with_unwritable_log`, `fail_drain_of_route_that_stopped_gateway_holds_back` and `order_unread_line_before_later_command`.

| Suspect | Why it stays |
| --- | --- |
| Another host's undecided write undoes `--replace`, `drain` or `revert` (S14) | The request may exist only in a cut-off region, and the table has no tombstone for a range. A tombstone collection expires all such requests. |
| A gateway restarts on a full disk (S20) | Without its record, its route looks like that of another gateway with its key. It would have to stop importing, or withdraw that gateway's routes. We keep the routes. |
| `drain` misses a stopped gateway's held-back route (S21) | That route is in no view. The gateway writes it later because its router still announces it. |
| Lines behind a full queue outrank later commands (S22) | A line is issued when the stream reads it. A pipe has no timestamps, and any bounded queue leaves lines waiting in the producer. |
| The lead of a future version crosses a multiple of 28 hours (S23) | A bounded increment cannot grow for ever. It needs a future version, and two writers that read the same entry around that second. |
| The maximum version blocks a prefix (S24) | Validity may not depend on a clock, and any fixed bound is a new maximum. The write reports `superseded`, and the epoch change that revokes the key frees the prefix. |
| Unmarked ADD-PATH with plausible identifiers (S41) | The same bytes are a valid file without ADD-PATH. |

The other suspects have their own entries: 541 (a tighter policy), 581, 589, 590, 592, 660, 662, 663, 665 and 671.
