# An epoch's quorum needs a node that missed the plan

**Found by** the admin fixer (a model). One of four nodes was suspended through an epoch change's seal, and resumed as another hung. The next write took 2.4 to 2.9 s in 11 of 11 runs.

**Cause.** The node never accepted the plan, so the cluster file does not name its process. It enters the epoch behind the fence, and no certificate forms without it.
With one peer absent, its cold start waits 2 s. Its log shows the starting table 60 ms after its entry, and the cold start at 2,039 ms. The first guess, a chunk request to the hung peer, was wrong.

**No fix was built.** That wait lets the absent peer prove a disk old, as in 555. Skipping it for a process that the file does not name would change a safety rule.

**Tests.** `keep_latency_promise_when_quorum_needs_node_that_missed_plan` is expected to fail, at 2.28 s of simulated time.
`keep_latency_promise_when_quorum_needs_node_that_missed_seal` differs only in that the file names the process, and passes.

**Later** the wait became 0.7 s in this case ([1500](1500-the-pause-of-an-epoch-change.md)), and both tests pass.
