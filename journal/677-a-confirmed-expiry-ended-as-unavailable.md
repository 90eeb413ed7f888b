# A confirmed expiry ended as `unavailable`

**Found by** a model, as a regression of [562](562-a-refused-write-is-decided.md). It showed while one node was silent.

**Cause.** The client doubted every refusal that a reached node had not given, although honest nodes differ only on a full table.

**Fix.** It doubts only that refusal. No cost.

**Tests.** `keep_record_of_refused_write_that_one_node_holds`.
