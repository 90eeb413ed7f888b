# The remedy for a TLS mismatch left out a step

**Found by** the reviewer of 930 (a model). The sole survivor had missed both epochs of an authority's replacement. After the advised copy of the newest cluster file, it exited at its start.

**Cause.** Stored data needs the files of all epochs since its own, and the survivor reached no node that had them.

**Fix.** The refusal and the runbook also say where to copy each skipped file.

**A cost of 930 that remains.** The reviewer also found that a node with an empty disk and an old `cluster_file` blocks a recovery from a current backup, until it is stopped.
No call reaches that node, so the coordinator learns neither its epoch nor its height. A node that holds the newest updates can reject a credential too, as with a wrong clock or in a later epoch without that authority.
Going on could lose those updates, and would leave a running node unsealed. This is an argument from the code; neither case was run.

**Test.** `refuse_recovery_without_survivor_that_missed_authority_replacement`.
