# An outage undid the correction of a clock

**Found by** the reviewer of [660](660-a-node-shares-the-writers-clock-error.md) (a model). After the other nodes had paused for 2 s, a stream returned to its site's clock, which was 20 s slow.

**Cause.** The local clock stayed a candidate that one node could confirm.

**Fix.** It is one only at the start, or after a step of the wall clock. Cost: a writer whose first node contradicts its corrected clock signs nothing until a quorum answers.

**Tests.** `correct_clock_error_that_first_node_shares`, `test_one_node_does_not_undo_correction_without_quorum`.
