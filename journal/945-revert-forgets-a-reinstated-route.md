# `revert` forgets a reinstated route, and exits with 0

**Found by** the operations tester (a model). Operator 2 writes B over A, then C, and a narrow revert restores B. A wider revert must then list A in `reinstated_routes`. It did not in three cases.

| What follows | Cause | Fix |
| --- | --- | --- |
| Operator 2 writes A, so the wider revert writes B | The list was compared with the current route | It is compared with the planned route |
| Operator 2 writes B and C again, and another narrow revert follows | The list got the route before the last run, which was B | Each run keeps the listed route |
| A repair, and a forced recovery to the restored B | The rollback cleared the list | The planner remembers each reinstating entry |

In the first case the command keeps A, and still exits with 8, since another operator may have chosen B. A first fix wrote B and only named A.
The second kept A also if another operator had only taken B over, by writing it again, and so left the selected operator's withdrawal in place. A reviewer (a model) found that regression. A is now kept only after a write that changed the route to B
(`restore_selected_route_that_another_operator_has_taken_over`).

**Tests.** `keep_original_route_that_selected_operator_has_written_again`, `name_original_route_after_second_reinstatement`, `name_reinstated_route_to_which_a_recovery_has_returned`.
