# `--replace` beside an earlier import (K11)

**Found by** the client tester (a model). `--replace` exited with 0 while a wrong import ran, and 1,600 to 2,800 of 6,000 routes ended wrong.

**Cause.** It skipped the rows that the import had not reached, since only requests in flight have a record.

**Fix.** Each change holds a shared lock in `state_directory` from its issue to its result, in Rust and Python. A command renames the lock file and waits until
it is free, so it waits for earlier changes only, and not for a process that has died. `--replace` waits without a limit, and says so. `drain` and `revert` are
urgent: after 3.3 s they make their changes, and exit with 8.

Cost: those waits, and one `flock` when a writer stops being idle.

| Rejected by argument | Why |
| --- | --- |
| `--replace` writes unchanged rows too | It misses the import's new prefixes, and rewrites the whole table. |
| Record every queued change | A stream would write each line twice. |

**Tests.** `wait_for_queued_changes_of_earlier_command`, `test_table_follows_order_of_issue`.

At first a drain kept its lock through its final check. In the random test on a loaded machine, repeated drains then made each other exit with 8 for up to 65 s.
It now releases the lock at its last receipt.
Its regression is in [674](674-a-dry-run-held-the-queue-lock.md).
