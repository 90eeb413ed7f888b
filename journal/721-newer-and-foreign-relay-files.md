# A relay replaced files that were not damaged

**Found** by models that looked for the mistake of entry 522 elsewhere. Both cases were reproduced in tests.

**A newer release's files.** A frame of the view with a valid checksum that did not decode counted as damage, and the next view replaced it. `served-height`, `pins`, `down-next-hops` and a gateway's routes were replaced even if their header named a newer version.
All these now stop the start. The file `chunks` is a cache, and is still discarded.

**Another cluster's file.** A relay stored its cluster files before it checked the directory, so one refused start overwrote `epoch-N.toml`. Opening the view first would not suffice: with a later epoch's file, the relay fetches and stores the earlier ones,
which it needs to verify the view. It now compares the cluster id in the snapshot's first frame before either.
The operations tester (a model) showed on real processes that the relay then dropped its intact view. A node, or a client of another cluster with the same `state_directory`, overwrote these files too.
Such a file is now kept as `CLUSTER_ID.epoch-N.toml`. A reviewer (a model) showed the same loss in the Python client, which now puts the cluster id in every name. Both clients read all names.

**Cost.** After a downgrade, the operator must remove the newer file.

**Tests.** `refuse_and_keep_files_of_newer_release`, `keep_files_after_start_with_file_of_other_cluster`, `keep_files_of_two_clusters_in_one_directory` in Rust and Python.
