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

Its regressions are in [676](676-an-unanswered-handshake-counted-as-reached.md) and [677](677-a-confirmed-expiry-ended-as-unavailable.md).

## The refusal is never final

No rule of the nodes can make it final. If voters refused a table above the limit, two requests that fit only singly could each be pending at honest nodes, and no table would dominate both: choosing one is consensus.
And once the limit is raised, which is the documented remedy, any node that has the bytes can submit them. So the error was in the clients, which deleted the record.

**Fix.** Both clients keep the record of a refused route, and the Rust error says that it may still be decided. A later `withdraw` then fails while its tombstone does not fit, instead of reporting a success that the route could undo.
`--replace`, `drain` and `revert` treat it like any undecided write. A gateway keeps no such record, since it retries without end and its claims cover the route.

**Cost.** That withdrawal fails until the table has room. Each refused request keeps a file until its prefixes are written or tombstones are collected.

**Tests.** `fail_only_lines_that_do_not_fit_in_table`, `refuse_only_new_prefixes_in_full_table`, `test_full_table_proves_absence_of_withdrawn_prefix`. They replace the expected failure, which asserted the impossible.
