# 116: Two threads for large joins

**Problem.** A batch of 10,000 skewed updates costs about 1 µs per update, so I predicted 0.4 core at 400,000 updates/s and no use for threads. On 32 cores, 16 nodes sustained only 300,000: the protocol
thread, which also decodes, verifies and sorts, was at 100% while each node used 0.95 of its 2 cores.

The calling thread now descends until each subtree has at most 384 records. Threads take groups of those subtrees from a queue, with their own allocators and lists of replaced nodes, and the caller
then builds the top. The root cannot depend on the schedule, so the simulator stays deterministic. Below 3,000 records the same code runs without a thread: 2.06 against 2.04 µs for ticks of 680.

CPU µs per update in batches of 10,000 skewed updates, run at once but unpinned, at a load average of about 55:

| Threads | Total | On the calling thread |
| --- | --- | --- |
| 1 | 1.07 | 1.07 |
| **2** | 1.28 | 0.77 |
| 4 | 1.42 | 0.55 |

In another run four threads cost 1.35 against 0.81. The target allows two cores per node, so two it is. The thread is started for each join; a pool was not tried.

The protocol thread also looked up every update of its own clients' requests on adoption, about 1 µs each. It now recognizes those requests by id.
