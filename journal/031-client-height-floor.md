# The height that a client must not go below

**Problem.** Reads must not go backward across restarts, and several commands may run at once with one `state_directory`. A library client gets thousands
of receipts per second, and each should raise the floor too, or a read after a write could miss the write. The options were reasoned about, not measured.

| Option | Objection |
| --- | --- |
| Write a new file, fsync, rename, fsync the directory | Two fsyncs per receipt, and without a lock two processes can replace a higher height with a lower one. |
| Keep it in memory, flush on a timer or at exit | A killed process has returned reads that its successor does not know. |
| One record, overwritten under `flock` | Chosen. |

Heights change at most once per tick, so concurrent callers share one write, and any other receipt of that height costs a comparison. A read waits for an
fsync, because the promise is about reads. A receipt waits only for the write to the page cache, which other processes see and which survives SIGKILL, so
commit latency never includes the client's disk flush. The lock is not held during an fsync. Readers take no lock unless the checksum fails.

The record lies inside one sector, so a power loss leaves the old or the new one. A damaged record is an error that names the file, never a silent reset.

**Surprise for users.** The floor belongs to the directory, not to the node. After `--node 1` has read from the majority side, the same configuration gets
exit 9 from a cut-off region. That is the promise at work, and the partition test asserts it.

**Stale but not backward.** A liar can serve any old certified view above the floor. A view older than 1.5 s therefore starts a search among the other
nodes, limited to 0.6 s: TCP, TLS and one call at a 180 ms round trip. A cut-off region pays that once per command, and a long-lived client once per 2 s.
