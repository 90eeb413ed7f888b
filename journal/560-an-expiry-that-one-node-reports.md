# An expiry that one node reports (K60)

**Found by** a full CI run on a busy machine: the audit failed with "add ended in expired with code 4".

**Forcing it.** On 8 nodes, the coordinator of a tombstone collection was stopped for 3 s after the seal, while 60 `route add` commands started 30 ms apart.
17 ended with code 1 and "request expired". 11 ended with code 4 and "unavailable: node N: request expired", each naming exactly one node.

**Cause.** The test was wrong. One node's refusal proves nothing, since that node may be faulty, so a write that reaches its timeout before it can
confirm the expiry is `unavailable`. The audit labelled every message that contained "request expired" as a confirmed expiry.

**Fix.** The audit calls that result `unconfirmed_expiry`. It must have code 4, needs a collection, and must have retried for 3 s. A confirmed expiry still
needs code 1. The product is unchanged. A second reader (a model) found that the first version also excused an expiry of over f nodes; it no longer does.

**Test.** `test_only_a_timeout_may_leave_an_expiry_unconfirmed`.
