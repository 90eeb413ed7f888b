# A working node that is not tried (K97)

**Found by** the history tester (a model). A client reached only its region's four nodes, of which three were cut off. 6 of 33 commands exited with 4 without trying the fourth.

**Cause.** A node that answers `unavailable` keeps its stream for 10 s.

**Fix.** After 2 s without a receipt, the client sends its oldest request to every node, on added streams. Moving the existing streams had been withdrawn in 482, because it
opened connections in every short outage and helped only the first request. The added streams stay open, so a node is connected once per outage, and the search repeats.
Moving only the home region's streams would not find a node of another region. The Python client already tries every node.

**Failed attempts,** each caught by an existing dispatcher test. Searching after any silence of 2 s sent 439 extra copies in stalls of 120 nodes, at a limit of 400, so a stream must
have failed first. Then runs of remote probes delayed the return home beyond 2 s, so the home region now gets every second probe.
On a testnet with three of four home nodes paused and no other region reachable, 11 of 48 commands then failed: the comparison of clocks had used over 1 s of their 3.3 s.
The search now starts 1.3 s before a request's deadline, and none of 48 failed (`find_working_node_before_short_deadline`).

**Cost.** In an outage of over 2 s, a client opens 7 more connections at 16 nodes, and 111 at 120. A request that all nodes refuse fails after about 2.6 s instead of 3.3 s.

**Tests.** `commit_through_any_single_working_node`, `find_node_that_starts_to_work_during_outage`, `connect_to_each_refusing_node_once_per_outage`.
`report_unavailable_after_trying_all_regions` expects 16 nodes again (S54), and its count of copies has moved to simulated time, in `report_unavailable_after_trying_each_node_once`.
