# A second forced recovery ended the calls to removed nodes

**Found by** an operations tester (a model) as a lead, and reproduced by the admin fixer (a model). After two forced recoveries that each lost all nodes, the nodes of epoch 1 returned and issued a receipt. Nothing had warned.

**Cause.** Only the callers' disks listed the nodes to call (691).

**Fix.** A forced change also derives that list from the cluster files. A recovery that missed a quorum is a tombstone collection whose file has no boot nonce of that quorum.
If the ended epoch's file or an administrator key of it is missing, the command warns.

**Cost.** Each forced change calls those nodes again, even if their keys are destroyed, until `unreachable-nodes-*` is removed again. It also calls the nodes of an ordinary collection that replaced a quorum.

**Test.** `stop_removed_nodes_after_loss_of_their_callers`.
