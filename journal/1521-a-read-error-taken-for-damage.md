# A read error was taken for damage

**Problem.** A node's `unreachable-nodes` and the stored cluster files were the last files without a test on the simulated disk ([1280](1280-one-store.md)). They now use `Disk`, and the first run of the new test failed.

**Cause.** `add_nodes` replaced a file that it could not load, whatever the error. After one failed read it kept only the nodes that it was adding, so it stopped calling the others that a forced recovery had missed. It takes a second run of the coordinator and a read error at that moment.

**Fix.** Only a file that does not decode is replaced. A read error stops the node, like any other failure of its disk. Test: `keep_stored_nodes_after_each_disk_failure`.
