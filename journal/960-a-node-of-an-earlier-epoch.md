# A node of an earlier epoch counted as a liar (H3)

**Found by** the history tester (a model). Two of six nodes missed an epoch change. A client with only the newest cluster file reached only them, and `route add` exited with 7 (`verification_failed`) instead of 4.

**Cause.** A certificate of an epoch before the client's oldest file cannot be verified, and counted as invalid. Relays used the same rule for their sources.

**Fix.** Such a server counts as unavailable. Its answer is still not used. A liar gains only what silence gives it.

**The same mistake on the node.** It refused a request of a later epoch with `FAILED_PRECONDITION`, which f + 1 nodes make final, although a quorum of that epoch may decide the request. It now answers `UNAVAILABLE`.
The tester saw that refusal once, from a node with an empty disk. Our script with two such nodes did not produce a final refusal on the old programs, so this part rests on reading the code.

**Cost.** A request whose epoch is wrong is retried until its timeout. The message still names both epochs.

**Tests.** `report_nodes_of_unknown_earlier_epoch_as_unavailable`, and `test_node_is_unavailable_for_request_of_later_epoch`, which replaces a case that expected the old status.
