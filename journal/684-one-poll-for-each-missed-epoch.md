# A returning node needed one poll for each missed epoch

**Found by** the history tester (a model). After 20 missed epochs, a quorum that needed the node committed nothing for 57 s.

**Cause.** The first fetched file ended the epoch, whose runtime held the fetch.

**Fix.** Fetches run on a runtime of the process, and repeat while they add files. Adding all files at once was rejected: each source would need its own copy of the chain, and its own verification.

**Cost.** One more thread.

**Test.** `fetch_all_missed_cluster_files_from_one_node`.
