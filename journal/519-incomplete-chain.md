# K19: A replaced or damaged cluster file made intact data unreadable

**Found by** the epoch, operations, relay and disk testers (models). Nodes and archivers did not start, relays dropped their views, and `verify` refused valid receipts.

**Cause.** Clients never stored their `cluster_file`, files were fetched only forward and only after the data was opened, and saving stopped at the first intact file.

**Fix.** A process stores every file that it knows, and fetches missing ones in both directions before it judges its data. Trusting a stored file across a gap was rejected, since `cluster_file` would no longer be the only trust anchor. So a host whose new `cluster_file` skips an epoch, and that reaches no node, needs the skipped files copied too.

**Cost.** A service with an incomplete chain waits up to 5 s for the nodes at its start. A node or archiver whose data is of an unknown epoch waits as long before it refuses.

**Test.** `keep_data_after_skipped_and_damaged_cluster_files`, `serve_stored_view_without_nodes_after_cluster_file_is_replaced`.

**Python** had the same mistake, which the operations tester had noted from the code. After a replaced `cluster_file` it refused earlier receipts, and the last view of a node whose new epoch had no certificate yet.
It now stores its `cluster_file`, links the stored earlier files, and fetches one when a certificate needs it. `test_client_verifies_epochs_before_its_cluster_file` failed before with a wrong `cluster_hash`.
