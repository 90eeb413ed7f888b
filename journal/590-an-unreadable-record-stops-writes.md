# An unreadable record stopped all writes (K90)

**Found by** the client tester (a model). An inaccessible `state_directory`, or one empty record, failed every write and ended a gateway.

**Cause.** `Writer::open` returned each error of reading the records, and Python raised it.

**Fix.** Both warn, and use the other records. Cost: that write counts as one of another directory, as it does after a full disk.

**Tests.** `drain_no_cancelled_route_into_table_despite_damaged_record`, `test_refused_write_keeps_record_while_one_node_holds_it`.
