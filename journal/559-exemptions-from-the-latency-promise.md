# Exemptions from the latency promise (K59)

**Found by** a reader of the tests (a model): a `collude` run with a window of 6,918 ms exited with 0.

**Cause.** `PromisedPeriod` left out the first 10 s of a collusion, everything until 5 s after the last of several term changes, and 5 s after an outage.
The epoch scenarios had no latency requirement. The promise has no such exceptions.

**Fix.** The matrix and the simulator grade every request whose client can reach a quorum. The former limits remain as checks of recovery. The product is unchanged.
Scenarios whose load exceeds the peak or the links (`overload`, `slow-links`, the rejoins) and the matrix's `half-cores` are still graded on their recovery alone.

**What failed at that commit**, in simulated time with the default seed:

| Case | Scenario | Window |
| --- | --- | --- |
| K54 | `lagging-quorum`, after a cut of 70 s. A cut of 23 s, which fails on real processes, gives 1,564 ms here. | 2,606 ms |
| K55 | `kill-all` at 500 requests/s; `partition-half --retry-without-quorum` at 4,000 on 0.8 cores | 2,754; 2,534 ms |
| K56 | `collude` at 4,000 requests/s on 0.8 cores; at Peak on 16 nodes | 4,024; 2,652 ms |
| K57 | `three-proposers-withhold`. Three `silent` or `slow` ones give 1,798 and 1,760 ms. | 2,516 ms |
| K58 | `half-cores` at 4,000 requests/s on 0.8 cores | 2,812 ms |

At 500 requests/s on 10 nodes, all 57 attacks with one or two failing proposers kept the promise in runs of 10 s, so they needed no exemption.

On real processes at Peak (16 nodes, one run each, under 0.5% steal), `kill-all` now ends as `Failed` with 6,517 ms, and `epoch` with 2,253 ms. The latter continues in 693.

**Tests.** `latency_promise.rs` has an expected failure for each row. Each first asserts that no request fails and that the cluster recovers in time, with
another panic message, so a regression there fails the run. The collusion on 0.8 cores does not recover (4,336 ms from 10 s after its start), so its
recovery limit is asserted only at the former load of 500 requests/s.

A second reader (a model) found that the first version dropped the recovery check after a single term change, in the simulator and in a matrix run that kept P5. Both are restored.
