# A proposer that backdates most views

**Found by** the history tester (a model). A proposer whose clock alternated between the right time and an hour earlier kept its term, and 70% of the readiness checks of honest servers failed.

**Cause.** One fresh certificate per `PROGRESS_TIMEOUT` counted as progress, whatever the others said.

**Fix.** After a stale certificate whose timestamp is below that of a fresh one of its term, no certificate counts for `FRESHNESS_TIMEOUT`. The proposer then loses its term, like one whose clock stays behind.

**Rejected.** No vote for such a timestamp. If half of the clocks are ahead, only a proposer with a right clock gets all votes, and its timestamps go back.

**Cost.** A proposer whose clock is set back before the others' loses its term. One that shows backdated certificates to at most half of the nodes keeps it, and their labels are too old.

**Test.** `replace_proposer_that_backdates_most_views`.
