# K82: A gateway never stored a cluster file after a full disk

**Found by** the client tester (a model). After a restart without nodes its stored view was unusable.

**Cause.** A failed write was a warning, and nothing repeated it.

**Fix.** A thread repeats it every 200 ms until it succeeds.

**Cost.** Five failed writes a second while the disk is full.

**Test.** `stop_node_but_not_client_that_cannot_store_cluster_file`.
