# A restarted node stayed "stopping"

**Found by** the history tester (a model), by reading. A node that had missed a peer's restart, because their link was cut, complained about it whenever it was the proposer.

**Cause.** Heartbeats do not go around a cut, and this one state outlived its link.

**Fix.** It counts only for connected peers, like the other states. No cost.

**Test.** `accept_proposer_that_has_stopped_and_restarted_behind_cut_link`.
