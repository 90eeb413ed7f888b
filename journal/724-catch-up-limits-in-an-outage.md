# No limit on catch-up during an outage (F20)

**Found** by reasoning in entry 125. Reproduced in simulation: while no certificate formed, a node answered every request of five flooders, 3 MB/s in that test. A cut-off region stays in that state for hours.

**Cause.** The only holder of the newest table may have to serve everyone, so all allowances ended after 3 s.

**Fix.** That case needs one table per reader. In an outage, a server now owes each peer two more tables per 120 s. The allowance is separate, since a reader may have used up its ordinary share just before.

**Cost.** If faulty members spend a reader's allowance through its relay, and only one node holds the table, that reader is slower than before. This was not measured.

**Test.** `limit_flooders_and_serve_all_readers_during_outage`.
