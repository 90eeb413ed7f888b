# A forced recovery left out a survivor with an earlier authority

**Found by** an operations tester (a model) as a lead, and reproduced by the admin fixer (a model). A survivor had missed the epoch that added the authority of the coordinator's credential.
The command called it unreachable. With a second survivor that was further behind, at a new address, it discarded a saved route. Without one, it asked for `--backup`.

**Cause.** Only a successful call counted as a sign of life, and TLS let none through. The same held for a node that had missed the rotation of its own keys.

**Fix.** A node also counts as running if it completes a TLS handshake with its key, or with its key before a rotation. If no call can reach it, the command refuses before the seal, and names the cause and the remedy.
After that remedy, the same case kept the route.

**Cost.** One more handshake per node in the survey.

**Tests.** `refuse_recovery_without_survivor_that_missed_new_authority`, `refuse_recovery_without_survivor_that_missed_own_key_rotation`.
