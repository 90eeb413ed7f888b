# Relays stayed unready after the nodes' clocks were set back

**Found** by the history tester (a model). The nodes' clocks were 60 s ahead for 3 s. A relay with a correct clock then reported an age of 60 s, which would have taken 15 hours to decay.

**Cause.** Against a slow clock of its own, a relay or a gateway derives the cluster's time from the greatest timestamp (533). Nothing recognized a correction.

**Fix.** It drops that time once the timestamps have stayed within 1 s of its system clock for 10 s.

**Rejected without building.** Following each fall of the timestamps misses a correction during an outage, and lets a backdating proposer erase a real lag. A fresh read needs no clock,
but a downstream relay cannot make one, and all relays would make it at once.

**Cost.** A relay with a slow clock understates the age if its source's delay stays equal to that error. Its inputs are then those of a correction. It still leaves that source once another shows a higher view.
A relay whose own clock is wrong does not recognize the correction, and overstates the age as before.

**Test.** `follow_corrected_clocks_of_nodes_but_no_source_that_falls_behind`.
