# A configured address that one epoch lacks

**Found by** the reviewer of the core fixes (a model). A node was removed, and a later epoch added another at its `api_address`. A running relay then ignored `node_addresses` for it.

**Cause.** The Rust and Python clients mapped addresses from the previous epoch alone (846).

**Fix.** Both keep the configured map for all epochs.

**Tests.** `keep_configured_address_that_one_epoch_lacks`, `test_keep_node_address_that_one_epoch_lacks`.
