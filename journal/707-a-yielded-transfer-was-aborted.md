# Starting relays aborted a running read

**Found** by a reviewing tester (a model), in the first fix of [517](517-transfers-over-time.md). Four starting relays aborted a Python `read_table`, which keeps no chunks.

**Cause.** A transfer ended when it yielded its slot.

**Fix.** Up to 16 transfers continue without a slot.

**Test.** `continue_transfers_that_yield_to_other_credentials`.
