# An offer was answered with only one conflict

**Found by** a model, by reading. Two faulty nodes of one region each sent a pair of overlapping announcements to the proposer alone, and then announced a request to all other nodes. In the simulator, the honest proposer lost its term.
Nothing kept them from repeating that in each term.

**Cause.** The proposer ignores the announcements of a node with a conflict, and answers their offer with that conflict, which stops the offering node's timers. It answered only for the first such node of an offer.

**Fix.** It answers with the conflict of each node that the offer names. The cost is at most one message per such node and offer. No format changes.

**Test.** `keep_term_when_two_nodes_show_their_conflicts_only_to_proposer` failed without the fix. With faulty nodes of different regions it had passed, presumably because their announcements went into separate offers.
