# A fixed start delay in the distributed replay's test

**Found by** a test run on an oversubscribed machine: `check_recordings_of_several_hosts` failed once.

**Cause.** The test chose the trace's start time 15 s ahead, before it started the two `play` processes. Their setup has no bound, and `play` refuses a time that has passed.

**Fix.** Without `--start-time`, `play` prints `ready` after its setup and reads the time from standard input. The test chooses it once both are ready. Its workload, its faults' times and its assertions are unchanged.

A model searched the Rust and Python tests for other sleeps and timeouts, read most of them, and found no other clear case.
