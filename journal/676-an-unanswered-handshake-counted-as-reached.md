# An unanswered handshake counted as a reached node

**Found by** the reviewer of [562](562-a-refused-write-is-decided.md) (a model), as its regression. Python kept the record of a write that a full table had refused.

**Cause.** It counted a node whose handshake had timed out as one that may hold the request.

**Fix.** It counts established connections. No cost.

**Tests.** `test_refused_write_has_no_record_despite_unanswered_handshake`.
