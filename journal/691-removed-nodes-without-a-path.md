# Removed nodes that reach no later node form a second cluster (open)

**Found by** the recovery tester (a model), and reproduced after 513. After a forced recovery, three removed nodes returned while no later node was reachable. They issued a receipt to a client that knew only their epoch.

**No fix is possible without a path.** Their disks and the messages that they receive are the same as after a power loss with one node down and no recovery. There they must resume writes by themselves.
A forced recovery seals fewer than a quorum by definition, so nothing that it writes is on their side. A lease from the administrators would make every healthy cluster depend on its renewal.

**Options for a working network without a survivor**, reasoned about and not built. The removed nodes know no address of a later node, so that side would have to call them.
The members would call retired addresses for ever, which may belong to others by then, and every node would have to accept calls from unknown keys, against A5.

So the runbook's conditions stay: the missing nodes stay off, and without a survivor every client gets the new file.

**Test.** `issue_no_receipt_from_removed_nodes_that_reach_no_later_node`, expected to fail.
