# `fork` with Rust threads

## Problem

`multiprocessing` forks by default on Linux before Python 3.14, and the pure-Python client worked in the child. A child has only the forking thread, but all memory and descriptors. These hazards were found by reading the code:

| State | Effect in the child |
| --- | --- |
| The table's memory pool, a global mutex | If a worker holds it, the first table operation blocks for ever. |
| `parking_lot`'s wait queues, in which idle Tokio threads sit | They point into the stacks of threads that no longer exist, and glibc reuses those stacks. A wake-up can be lost. |
| The global semaphore of `run_computation` | The parent's tasks never return their permits. |
| The epoll instance | Dropping the runtime removes the *parent's* sockets from it. |
| The `flock` of the write queue | The child's copy of the descriptor holds it, so `route drain` waits until the child exits. |
| The socket that wakes the event loop | A child that runs the inherited loop, as `asyncio.run` does while it unwinds, takes the parent's byte. |

## Options

| Option | Verdict |
| --- | --- |
| Refuse every call in a child | Safe, but it breaks programs that work with 0.4.0. |
| Build a new multi-thread runtime when the process id changes | It leaves the first three hazards, which would show as rare hangs. |
| Drop the inherited runtime in the child, which releases permits and locks | Tokio does not expose its epoll descriptor, so the parent would lose its sockets. |
| **End every thread before the fork, and start new ones in the parent** | Chosen |

A multi-thread runtime cannot end its workers and keep its tasks. A current-thread runtime can, so there are three of those, and calls rotate over them. Blocking threads end after 20 ms of idleness, which is what a fork
waits for. The child forgets the runtimes, gets its own semaphore, replaces the descriptors of queue locks with `/dev/null`, and fails the calls that were running. If a blocking thread is stuck for 10 s,
the fork goes ahead, and that child refuses to use a client.

## What failed

The first version handled only a child that starts a new event loop. A daemon that forks and goes on with its loop would have waited for ever, because its dispatcher belonged to the parent.
`test_child_continues_event_loop_of_parent_that_has_exited` covers that now, and `test_parent_and_forked_children_use_client_under_load` forks 16 children beside writes, lookups and a watch.

## Cost

No work stealing between the three workers, and `curlew-client` may use neither `block_in_place` nor a thread of its own that lasts.
