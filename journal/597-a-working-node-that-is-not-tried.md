# A working node that is not tried (K97, open)

**Found by** the history tester (a model). A client reached only its region's four nodes, of which three were cut off. 6 of 33 commands exited with 4 without trying the fourth.

**Cause.** A node that answers `unavailable` keeps its stream for 10 s.

**No fix is built yet.** Moving all such streams was withdrawn in 482, because it opened 3,000 connections per second in a partition. Moving only the home region's is left to try.

**Test.** `commit_through_any_single_working_node`, an expected failure.
