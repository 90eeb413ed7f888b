# A write did not follow removed nodes

**Found by** the operations tester (a model). After all nodes were replaced, `route withdraw` and `status` exited with 4 in 8 of 8 runs, although a removed node served the next cluster file.

**Cause.** A write makes two reads at once. Only one may poll for cluster files, and the other's error cancelled that poll. The poll also asked four random nodes, and `status` made none.

**Fix.** A poll asks the nodes that have answered, even with a refusal, and other failed reads wait for it. If no node has answered, it asks random ones as before, and nobody waits. `status` polls before it fails.

**Cost.** A failed read may wait for another's poll: a round trip, and at most 1 s.

**Test.** `follow_one_removed_node_after_replacement_of_all`.
