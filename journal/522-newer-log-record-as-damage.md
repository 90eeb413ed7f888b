# A newer release's log record counted as damage (K22)

**Found by** the operations tester (a model): one start of 0.2.0 on a log with a `RateLimits` record made every disk lost.

**Cause.** The record was added without a new format version, and a frame that did not decode counted as damage despite its valid checksum.

**Fix.** The data directory has version 2. A node converts version 1 by an atomic rename before it logs anything. An intact frame of the log or the snapshot that does not decode stops the node, which keeps the files.
`status` and the manual name the `*.damaged` files. `starting-table` is unchanged: it has its own version, and a node fetches what it omits.

**Cost.** The first start needs space for a second snapshot. Earlier releases refuse a converted directory.

**Tests.** `upgrade_version_1_despite_power_loss_at_each_operation`, `refuse_and_keep_log_with_unknown_record`.
