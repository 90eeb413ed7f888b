# The proposer's clock counted as latency (K49)

**Found by** the core tester (a model): a proposer whose clock was 1.8 s behind failed `/ready/write` on all nodes, while writes took 0.3 s.

**Cause.** The estimate of the write latency was the age of the proposer's timestamp.

**Fix.** At most `LAG_TIMEOUT` of a proposal's age at its arrival counts. The offset in heartbeats is not used, since a faulty proposer controls that too. The proposer keeps its term: it delays no write.

**Cost.** None.

**Test.** `report_timestamp_lag_of_proposer_with_slow_clock`.
