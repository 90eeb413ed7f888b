# K72: An interrupted format upgrade could not be run again

**Found by** the operations tester (a model). After the seal one node lost its disk, and every rerun was refused while writes stayed stopped.

**Cause.** An upgrade needs every node to accept the plan, and a node without a view refused it.

**Fix.** Accepting a plan needs no view. A node that is down still stops an upgrade or its own key rotation, and both errors now name the way out: a plan without that change.

**Cost.** None.

**Test.** `rerun_format_upgrade_after_loss_of_one_disk`.

A review of this fix found 690.
