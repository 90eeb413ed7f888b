# K76: A new member that missed the cluster file never joined

**Found by** the operations tester (a model). After a recovery from a backup it stayed a standby, and the command named no node.

**Cause.** It polled only the lost nodes of its own epoch.

**Fix.** A node stores the plan that it accepts, and polls those members too. The coordinator names each node that has not completed a step.

**Cost.** One more file in `data_directory`.

**Test.** `join_after_crash_when_no_earlier_member_is_left`.
