# Removed nodes formed a second cluster (open without a network path)

**Found by** the recovery tester (a model), and reproduced after 513. After a forced recovery, a quorum of the removed nodes returned, and issued receipts to a client that knew only their epoch.

**With a path.** Removed nodes asked only the addresses of their own epoch. Without a survivor at one of those, they never learned of the recovery. With one, running nodes asked a random address every 10 s.

**Fix.** The later nodes call. If a quorum is unreachable, the coordinator assigns each such node to four members, which store that duty and send it the cluster file every 400 ms until it accepts.
A node whose view is over 5 s old at its start admits no request for 1 s, so the call comes before its first receipt.

We had rejected this, because old nodes would have to accept unknown keys. But each member already holds a token by which an administrator of the old epoch has signed its key. It presents that in the TLS handshake, and may then only call `AddClusterFile`.

With all four nodes of a real cluster returning to a write loop, the old program issued 33 receipts of the ended epoch in 6 s. The new one issued none in five runs.

**Cost.** Ten connection attempts per second to each lost node's address, until an operator removes `unreachable-nodes-*`. A node that was down for 5 s answers its first writes up to 1 s later.

**Limits.** The call takes about three round trips, so above 200 ms, or with all four callers down, a receipt can come first. Nodes that ran on behind a partition stop within a call's time of its end.
A caller that loses its disk calls again only after the next epoch change.

**A gap in the first version**, found by the core reviewer (a model): a later rotation or replacement of the callers ended the calls. Each change now collects the lists and signs tokens for the plan's keys.
That needs an administrator key of the missed epoch, and adds one call per node before the seal. A faulty node can add retired addresses to the list. Test: `stop_removed_nodes_after_replacement_of_their_callers`.

**No fix is possible without a path.** The nodes' disks and the messages that they receive are the same as after a power loss with one node down and no recovery. There they must resume writes by themselves.
A forced recovery seals fewer than a quorum by definition, so nothing that it writes is on their side. A lease from the administrators would make every healthy cluster depend on its renewal.

**Tests.** `stop_removed_nodes_that_know_no_later_node`, `issue_no_receipt_in_first_second_after_long_downtime`, `allow_only_add_cluster_file_to_key_with_own_token`.
`issue_no_receipt_from_removed_nodes_that_reach_no_later_node` is expected to fail.
So is `issue_no_receipt_from_removed_nodes_after_replacement_of_all_administrators_and_callers`. A fix would let the old nodes accept the chain of cluster files in place of a token; none was built.

The last operations tester (a model) found that a coordinator without the missed epoch's file also ended the calls. It now fetches the earlier files first: `stop_removed_nodes_after_change_by_new_coordinator`.
