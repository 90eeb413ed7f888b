# A standby that had waited through an epoch change refused the plan

**Found by** the operations tester (a model). The change failed, and told the operator to start a node that was running.

**Cause.** A standby cannot fetch cluster files, so it refused the later epoch's token. The coordinator sent the missed files only after the plan.

**Fix.** It sends them first, and waits until the standby accepts its token.

**Cost.** One more call per standby.

**Test.** `add_standby_that_has_waited_through_other_changes`.
