# A survivor at its new address counted as unreachable

**Found by** the reviewer of 506 (a model). A forced recovery went on without a survivor that already ran at the plan's `api_address`.

**Cause.** The coordinator called each node only at its address in the current epoch.

**Fix.** It uses the plan's address if the old one does not answer.

**Cost.** 5 s for each moved node.

**Test.** `prefer_newer_survivor_to_backup`.
