# A slow read outranked a later write (K2)

**Found by** the client tester (a model). A Python announcement replaced the same client's later withdrawal in 8 of 12 trials. A slowly reading import replaced
a withdrawal that began 2.5 s after it.

**Cause.** Both read the entry after their issue, and outranked it. Rust did so always, and Python up to 1 s after the issue, to allow for clock errors.

**Fix.** A change knows when its read ended. A version between the issue and that instant is a later write's: the change stays below it, also in its epoch. That
needs clocks that are closer than a commit takes ([512](512-clock-errors-below-500-ms.md)). Python also orders its own calls for each prefix, which holds above
a version from the future too. In Rust, a `Write` that is submitted after a later one no longer outranks it, and a change keeps an epoch that was confirmed
after its issue.

Cost: `PlannedChange` has a new field, `read_at`.

**What remains.** Above a version from the future, a version is no time. Of two processes whose writes overlap there, the one that reads last wins.

**A failed attempt.** The last seven digits of such a successor held its time of issue, in units of 10 ms, so that a slow reader could recognize a later write.
`outrank_no_later_write_above_future_version` then passed. But the version jumps by up to 10 s, and so outranks a cancellation that comes after the clock has passed the entry.
Of 100,000 computed cases each, a cancellation 2 s after an undecided write lost:

| The entry's lead | Now | With the attempt |
| --- | --- | --- |
| Up to 10 s | 1,008 | 18,157 |
| Up to 1 hour | 5 | 55 |

We removed it, since that loss is silent too. No code in the version is exact, because a wrong clock can have written any value earlier. An exact fix needs the time of issue in the signed entry.
Within one `state_directory`, a file with the issue time of each such version would do. Neither is built.

**Tests.** `outrank_no_later_write_that_a_slow_read_returns`, `order_writes_by_issue_instead_of_submission`, `keep_epoch_that_was_confirmed_after_issue`,
`test_later_call_wins_over_slow_read`.
