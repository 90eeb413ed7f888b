# A key rotation dropped `node_addresses`

**Found by** the operations tester (a model). A host that reached the nodes only through forwarded ports dialed their `api_address` after a rotation, so every command exited with 4.

**Cause.** Both clients carried a configured address into the next epoch only with its key. A `--node` pin was lost in the same way.

**Fix.** An address belongs to its `api_address`. TLS checks the key anyway. A pin follows its key, or else its address.

**Tests.** `keep_configured_addresses_and_pinned_node_after_key_rotation`, `test_keep_node_addresses_after_key_rotation`.
