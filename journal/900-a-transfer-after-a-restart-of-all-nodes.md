# A chunk transfer after a restart of all nodes (part of K55)

**Found** in `matrix kill-all --rate 4000`: windows of 2,294, 2,753 and 2,732 ms at a fifth of the peak load, with 18, 2 and 13% steal.

**Cause.** The nodes had stopped at heights 801 to 809. A restart emptied each node's retained changes, so every delta query got `NotRetained`, and 12 nodes
fetched a few heights by chunk transfer. That took 1.3 to 2.1 s with 300,000 prefixes, and the cold start waits for it. The simulator's small tables had hidden it.

**Fix.** Recovery keeps the log's adoptions of the last second, up to 100,000 records, and catch-up serves them as one delta. One step needs no further certificate check.
Cost: a start merges those records once. A node whose log begins within that second has less to serve.

**Result.** The same run had 1,714 ms at 21% steal. In the simulator at the scaled peak, seeds 1 to 5 give 1,992, 2,324, 2,220, 3,768 and 2,574 ms, where seed 1 had 4,242.
So the bug stays open at the peak, and its expected failure now runs those five seeds.

**Test.** `fetch_last_views_as_delta_after_restart_of_all_nodes` failed without the fix.
