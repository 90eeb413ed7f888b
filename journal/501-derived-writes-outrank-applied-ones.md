# Derived writes outranked applied ones (K1)

**Found by** the client tester and the BGP tester (models). A `drain` beside a stream of the same `state_directory` restored 200 to 800 routes whose withdrawal
was `applied`. A starting gateway replaced overrides in the same way.

**Cause.** `drain`, `revert` and the gateway took their route from the certified entry, but their version from the highest record of the directory, which could
be any process's request in flight.

**Fix.** This code had been corrected twice case by case, so we first wrote down four rules (docs/command-line.md, "The order of writes"). Here: a derived write
outranks only the entry that it derives from. `drain` and `revert` share one function that selects that entry among the records. A gateway outranks only records
with its tag. A record that would tie with the new version, such as that of a failed earlier run, is outranked too.

Cost: an undecided write without the drained next hop now wins if it is decided, and the records below it stay until then.

**Tests.** `derive_no_version_from_record_of_concurrent_write`. `drain_undecided_routes_and_remove_decided_records` asserted that the drain cancels a higher
record without the next hop, which is this bug. It now delivers that record, and expects its route. `test_table_follows_order_of_issue` overlaps random
commands, stream lines, Python calls, reverts and an epoch change on 8 nodes, pauses the processes, and compares the table with the sequence of their issues. It
has no gateway.
