# A stream's line outranked a later command (S22)

**Found by** reading (a model), and reproduced by suspending a stream: a line that had waited in the pipe restored a route after an applied `route withdraw`.

**Cause.** A line was issued when the stream read it, and the stream stopped reading at 16,384 queued lines.

**Fix.**

- A thread reads up to 64 MiB ahead of the parser, so a backlog no longer delays the read.
- A read is *late* after a `SIGCONT`, or if the input was not seen empty for 0.5 s. Its lines are signed with the time at which the input was last empty.
- If the receipt shows another write between that time and the read, that write stays and the line fails. Otherwise the line is signed again with the time of the read, and so still cancels an undecided write.

The line fails because its order is unknown. A pipe has no timestamps, so "line, then command" and "command, then line" look the same to a stream that was suspended during both. Either winner would be wrong in one of them.

**What failed.** We first dated every line at the last check of the input, every 2 ms. By reading, that lets a line lose to a write that was issued just before it, which `test_table_follows_order_of_issue` does on purpose.
Hence the threshold. The next version had no second signature, so an earlier undecided write silently undid a late line.
Its test then showed an older mistake: of two changes of a prefix in one request, the applied one counted as superseded, and was never signed again, not even after an epoch change.
The reviewer (a model) found that only the first waiting line of a terminal was late, since a terminal returns one line per read (`test_waiting_lines_of_terminal_outrank_no_later_command`). A late line also outranked a version from the future, which may be such a command's. It now fails (`fail_unread_line_above_future_version`).

**Cost.** Up to 64 MiB of memory, a producer that blocks later, 50 wakeups per second while idle, and two requests for a late line.

**Limits.** A delay of under 0.5 s without a signal counts as scheduling. A line that the pipe has not taken is not issued. A write of the unread period that is still undecided at the line's first receipt loses, whichever was earlier.

**Tests.** `order_unread_line_before_later_command`, `order_line_behind_full_queue_before_later_command`, `fail_unread_line_that_may_be_later_than_command`, `cancel_undecided_write_with_unread_line`.
