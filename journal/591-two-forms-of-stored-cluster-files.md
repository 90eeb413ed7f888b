# Two forms of stored cluster files (K91)

**Found by** the client tester (a model). Offline, Python refused a receipt of epoch 2 that `curlew verify` accepted with the same configuration.

**Cause.** In the shared `state_directory`, Rust stored and read `epoch-N.toml`, and Python `epoch-N.borsh`.

**Fix.** Each reads both. A single form was rejected: released directories hold either, and Python's standard library cannot write TOML. No format changed.

**Test.** `test_client_shares_cluster_files_with_command_line` checks both directions.
