# `revert` took a forced recovery for an operator's change

**Found** by the recovery tester (a model). `revert --operator 1` across a recovery from a backup installed the revoked operator 2's routes again.

**Cause.** Any different entry counted as a change by its author, also one of a lower rank.

**Fix.** At an epoch change, a lower rank is a rollback. So is a route that vanishes without a collection, or beside other rollbacks. `--operator` never selects
one. The planner returns to the state that it had at the restored entry, so a selected change that the backup holds is still undone. `history` prints
`rollback`.

**Cost.** The planner keeps two entries for each run of selected changes. A route that vanishes in a recovery with a collection, and with no other rollback, is
still listed as unattributed.

**Tests.** `attribute_no_rollback_to_an_operator`.
