# K64: A node with a full disk ignored a revocation

**Found by** the history tester and the operations tester (models). It stayed in the old epoch, logged nothing, and served the revoked credential.

**Cause.** A failed write of a cluster file or starting table was only returned to the remote caller.

**Fix.** Like any storage error, it stops the node.

**Cost.** Such a node is down until it has space.

**Test.** `stop_node_but_not_client_that_cannot_store_cluster_file`.
