# A false age expired a write, or restored a collected route

**Found by** the reviewer of [662](662-a-change-takes-a-later-epoch.md) (a model), as its regression. A faulty node that sent a collection's cluster file with the age 0 made the client's waiting changes fail as expired.
The admin fixer (a model) then tried the opposite lie: a large age restored a collected route, as before 662.

**Cause.** The client believed the one node from which it fetched the file. Nodes also passed on the age that their own source had claimed.

**Fix.** A server states only how long it has held the file itself, so each honest report is a time by which the epoch had begun. A writer with a change from before it learned of the epoch asks all nodes, and takes the (f + 1)-th earliest report.
It stops once f + 1 reports precede the change, or a quorum has answered. Without those answers a change is signed for the previous epoch, or is `unavailable` if that epoch has expired. Both clients do this.

We rejected asking only before an expiry, which leaves the opposite lie.

**Cost.** One call to each node per writer and epoch, only for such a change: a round trip and the handshakes, or 1 s if no quorum answers. A change that waits while more than f nodes of a quorum restart, and whose writer had not learned a collection, expires.
A client that reaches at most f nodes fails its first write after each collection, as the writers' reviewer (a model) showed. Those nodes could all be lying, so we keep that.
`GetClusterFileRequest` has the new field `omits_file`.

**Tests.** `test_false_age_of_one_node_expires_no_write`, `test_false_age_of_one_node_restores_no_collected_route`, and the three tests of `failover/epoch_starts.rs`. All five failed before.
