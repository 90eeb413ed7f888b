# Suspected bugs of the writers that no writer can fix

A model examined these by reading. The manual states each limit.

| Suspect | Why no fix is possible |
| --- | --- |
| The lead of a future version crosses a multiple of 28 hours (S23) | Once the clock has passed the entry, it looks like any other, and a cancellation takes the time as its version. So an undecided successor with an increment of d wins for d after that moment, and the increment must be bounded. A bounded increment cannot grow each second for every lead, so it wraps or ties somewhere. [502](502-a-slow-read-outranks-a-later-write.md) measures a larger bound. `order_successors_while_lead_crosses_period` is the expected failure. |
| The maximum version blocks a prefix (S24) | No rank of that epoch is higher. Validity may not depend on a clock, and any fixed bound is a new maximum. It is no wrong answer: C6 excludes it, the write reports `superseded`, and the epoch change that revokes the key frees the prefix. `outrank_version_from_faster_clock` tests both for `route withdraw`, and `revoke_leaked_key_and_undo_only_its_changes_under_load` for `revert`. |
| Unmarked ADD-PATH with plausible identifiers (S41) | The same bytes are a valid file without ADD-PATH. |

The other suspects have their own entries: 541 (a tighter policy), 581, 589, 590, 592, 660, 662, 663, 665, 671, 820 (S22), 821 (S14), 880 (S20) and 881 (S21).
