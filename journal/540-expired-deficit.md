# An expired deficit returned (K40)

**Found by** the core tester (a model): after an epoch with a lower rate and two restarts, all nodes refused an operator within its limit.

**Cause.** The log never recorded a deficit's end, and recovery drained the old record at the new rate.

**Fix.** A node logs the end of each deficit, and the current deficits with each epoch. A node that was down from a deficit until after an epoch change still drained it at the new rate, as the simulator then showed.
It cannot know when the epoch began, so a lower rate now scales each deficit down, which keeps its duration.

**Cost.** One log record per deficit and per epoch.

**Tests.** `log_end_of_deficit_once`, `restore_no_ended_deficit_when_node_starts_in_epoch_with_lower_rate`.
