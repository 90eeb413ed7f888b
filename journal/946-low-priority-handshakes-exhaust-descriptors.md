# Low-priority handshakes exhaust the descriptors

**Found by** the history tester (a model). Stalled low-priority handshakes without a credential brought a node to its limit of 384 open files.

**Cause.** Such a handshake runs on a reader thread. An eviction or a timeout released its descriptor's permit at once, but the socket stayed open until that thread dropped the task.

**Fix.** The task owns the permit together with the socket. In 61 s of the same flood, the node had at most 308 open files.

**Cost.** While all permits are taken, a new connection waits for a reader thread.

**Test.** `hold_descriptor_permit_until_reader_thread_closes_socket`.
