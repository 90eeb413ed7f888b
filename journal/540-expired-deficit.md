# An expired deficit returned (K40)

**Found by** the core tester (a model): after an epoch with a lower rate and two restarts, all nodes refused an operator within its limit.

**Cause.** The log never recorded a deficit's end, and recovery drained the old record at the new rate.

**Fix.** A node logs the end of each deficit, and the current deficits with each epoch. A node that is down from a deficit until after an epoch change still drains it at the new rate. Alone, it cannot spread that.

**Cost.** One log record per deficit and per epoch.

**Test.** `log_end_of_deficit_once`.
