# Building the table once in a restart

**Problem.** A node with 20 million prefixes and a full log took 18 s to restart. The snapshot was under a quarter of that. Replay joined the log in passes of 500,000 records, and each pass
copied and hashed the paths to all its records again.

| Option | Assessment |
| --- | --- |
| A shorter log (reasoned) | Half the log doubles the cost of snapshots, 0.03 cores, all the time |
| Passes of half the table (reasoned) | Still three passes over nearly every leaf: about 12 s |
| One table per key range, built in parallel and grafted (reasoned) | The fastest, but it needs new unsafe code for the ownership of nodes |
| **Sort the log into runs, merge them with the snapshot, and build once** | Chosen. Join is commutative, so the order does not matter. |

Three threads sort runs while the log is read. Then three decode the snapshot, one merges, and the caller joins. An epoch record needs the table, so it builds it early. So do runs with more than twice the table's
records, which bounds their memory. They take about 25 bytes per update, while the table does not exist yet. Peak memory was not measured.

`storage_benchmark 20000000`, one run each on an idle AMD EPYC with 32 vCPUs:

| Restart from | `a757eb7` | Now |
| --- | --- | --- |
| The snapshot | 3.8 s | 1.6 s |
| The snapshot and a full log of 720 MB | 17.5 s | **6.3 s** |
| A log that holds a whole transfer | 4.2 s | 5.2 s |

The last case is slower. Its parts are already sorted and disjoint, so the merge only copies them, and they are still decoded on one thread.
