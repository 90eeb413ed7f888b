# A false age expires a write (open)

**Found by** the reviewer of [662](662-a-change-takes-a-later-epoch.md) (a model), as its regression. A faulty node that sends a collection's cluster file with the age 0 makes the client's waiting changes fail as expired.
That happens once for each client and collection, and a repeated write succeeds.

**Cause.** The client believes one node's age.

**No fix was built**, for lack of time. We keep 662, whose bug undid an applied write silently and without a faulty node. Next to try: ask f + 1 nodes for the age before an expiry.

**Test.** `test_false_age_of_one_node_expires_no_write`, an expected failure.
