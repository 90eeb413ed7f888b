# A refused write was decided (K62)

**Found by** the history tester (a model). A lagging node admitted a route that the others refused for a full table. The command exited with 1, a withdrawal
succeeded without a tombstone, and the route appeared.

**Cause.** The client believed f + 1 refusals and deleted its record, but only a request's first node checks the table's size.

**Fix.** That refusal is final only if every node that was reached has given it. Otherwise the write ends as `unavailable` at its deadline, and keeps its
record. The other changes of its batch are still submitted alone. A faulty node can still refuse a request and pass it on.

Cost: while a node is silent, a full table's refusal takes 3.3 s and has exit code 4.

**Tests.** `keep_record_of_refused_write_that_one_node_holds`, `test_refused_write_keeps_record_while_one_node_holds_it`.

**A faulty node that passes the request on.** An honest proposer now drops a forwarded request that does not fit (`drop_refused_request_that_faulty_node_forwards`).
It must take a nacked one while nothing is decided, since a voter may hold it, and a faulty proposer needs no help at all. Voters cannot refuse it, because validity must not depend on the table.
`drop_refused_request_that_faulty_node_nacks` is an expected failure. No fix was built.

Its regressions are in [676](676-an-unanswered-handshake-counted-as-reached.md) and [677](677-a-confirmed-expiry-ended-as-unavailable.md).
