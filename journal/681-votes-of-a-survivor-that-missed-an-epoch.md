# A forced recovery dropped the votes of a survivor that had missed an epoch

**Found by** the admin fixer (a model), from the code of 568, and then reproduced with real nodes. The recovery exited with 0, and a route for which the survivor had voted was gone.
A survivor whose last table was the starting table of the missed epoch's predecessor had discarded it: "no reachable node holds a table".

**Cause.** `previous-view` held only a certified view. Entering the missed epoch emptied `pending`.

**Fix.** The file holds the decided table, with or without a certificate, and `pending`. The coordinator joins those requests if its newest table is of their epoch.
Joining them into any table would restore a route whose tombstone a later epoch has collected. Verifying them with their own epoch's file would let a faulty survivor add writes of a revoked operator.
So the current file authorizes them, and their own epoch's file decides their expiry.

**Cost.** The last votes for an operator whose key or scope the missed epoch has removed are dropped. `previous-view`, `PLAN.collected` and `PinTable`, which no release has, changed their format.

**Tests.** `keep_authorized_votes_of_survivor_that_missed_epoch`, `recover_from_starting_table_of_earlier_epoch`. `restore_no_collected_route_from_vote_of_earlier_epoch` guards the first rejected option.
