# A slow clock hid the age of a node's view

**Found by** the history tester (a model). A cut-off node whose clock was 10 minutes slow reported `age_ms` 0, and passed `/ready/read?max_age_ms=5000`.

**Cause.** Nodes computed the age from the system clock alone. Entry 720 had corrected that for every other program.

**Fix.** The age is at least the monotonic time since the view was published. The ingress, which measured that time for itself, now uses the same value. No cost.
A node that restarts while it is cut off counts from its start, since nothing tells it how long it was down.

**Test.** `report_growing_age_of_node_with_slow_clock`.
