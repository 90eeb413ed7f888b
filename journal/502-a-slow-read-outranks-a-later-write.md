# A slow read outranked a later write (K2)

**Found by** the client tester (a model). A Python announcement replaced the same client's later withdrawal in 8 of 12 trials. A slowly reading import replaced
a withdrawal that began 2.5 s after it.

**Cause.** Both read the entry after their issue, and outranked it. Rust did so always, and Python up to 1 s after the issue, to allow for clock errors.

**Fix.** A change knows when its read ended. A version between the issue and that instant is a later write's: the change stays below it, also in its epoch. That
needs clocks that are closer than a commit takes ([512](512-clock-errors-below-500-ms.md)). Python also orders its own calls for each prefix, which holds above
a version from the future too. In Rust, a `Write` that is submitted after a later one no longer outranks it, and a change keeps an epoch that was confirmed
after its issue.

Cost: `PlannedChange` has a new field, `read_at`.

**Above a version from the future**, a version is no time. Of two processes whose writes overlapped there, the one that read last won.

**A failed attempt.** The last seven digits of such a successor held its time of issue, in units of 10 ms, so that a slow reader could recognize a later write.
`outrank_no_later_write_above_future_version` then passed. But the version jumps by up to 10 s, and so outranks a cancellation that comes after the clock has passed the entry.
Of 100,000 computed cases each, a cancellation 2 s after an undecided write lost:

| The entry's lead | Before | With the attempt |
| --- | --- | --- |
| Up to 10 s | 1,008 | 18,157 |
| Up to 1 hour | 5 | 55 |

We removed it, since that loss is silent too.

**The second attempt** holds only the second of the issue, in five digits. The increment already grew by 1 each second, so it needs just one more term, below 100,000, that depends on the entry alone and aligns those digits with the clock.
A change does not outrank a version whose digits lie from 2 s after its issue to the end of its read. Not 1 s, since several writes of one second add 1 each.

Cost: the jump is at most 0.2 s instead of 0.1 s. In a new run of the computation above, 1,545 instead of 994 cancellations lost with a lead of up to 10 s, and 4 instead of 2 with up to an hour.
A slow read also mistakes any future version for a later write, once in 100,000 per second of its delay. That change reports `superseded`, and succeeds when it is repeated.

**What remains** is a later write within 2 s of the earlier one's issue (`outrank_no_write_of_next_second_above_future_version`), the same margin that C6 has for an undecided write.
No exact rule exists for these versions: a wrong clock can have written the same value earlier, and the slow reader then gets the same answers but must outrank it. Finer digits lengthen the jump, as the first attempt showed.

**Tests.** `outrank_no_later_write_that_a_slow_read_returns`, `order_writes_by_issue_instead_of_submission`, `keep_epoch_that_was_confirmed_after_issue`,
`test_later_call_wins_over_slow_read`, `outrank_no_later_write_above_future_version`, `test_slow_read_outranks_no_later_process_above_future_version`, `date_each_line_above_future_version`.
