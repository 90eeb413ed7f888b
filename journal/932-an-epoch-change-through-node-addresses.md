# An epoch change ignored `node_addresses`

**Found by** the operations tester (a model). The coordinator's host reached the nodes only at its `node_addresses`. The command sealed them and exited with 4. After an interruption, no rerun could deliver the file, so the nodes stayed sealed.

**Cause.** A connection to a node that the current epoch need not list used the `api_address` as it stood.

**Fix.** It uses the configured replacement, like every other connection to a node.

**Test.** `finish_interrupted_change_through_node_addresses`.
