# One cluster file per epoch

**Problem.** The lock and the fsync of `change-epoch` protect one plan file. Two coordinators with copies of a plan can derive different starting roots or boot nonces.
Both files match the reviewed plan, so every signer signed both, and nodes could start two different epochs with one number. This was found by reading, not observed.

**Options**, only reasoned about:
- Nodes accept only the first file. That divides the nodes, and does nothing for clients.
- Keys sign one *plan* per epoch. Both files come from one plan, and a faulty plan could no longer be replaced.
- Keys sign one *file* per epoch. Two sets of k > m / 2 keys share a key, so at most one file is valid. Chosen. It assumes that the shared key is honest and is used from one location.

The record is the whole unsigned file, not its hash: otherwise a coordinator that loses its disk would leave keys bound to a file that nobody has.
Local keys sign after the remote ones, so a refusal binds as few keys as possible. Signing the plan already writes to the record directory, so a read-only key directory fails before the seal.

**Cost.** Concurrent coordinators can divide the keys so that no file reaches k. Writes then stay stopped until the administrators discard all files but one (`docs/runbooks.md`).
Each signer adds two fsyncs to the commit gap; that is not measured.
