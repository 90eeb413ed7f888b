# A receipt's height was not fsynced

**Found by** reading (a model). After a power loss on the client's host, a read could be below its last receipt. The tests show the missing fsync. We simulated no power loss.

**Cause.** Only reads synced the height file.

**Fix.** Each `Writer`, and so each command, and the Python client sync it before a write returns. Cost, not timed: one fsync for each new height.
The Rust calls for signed requests still leave it out, as they leave out the record, and the manual says so.

**Tests.** `sync_height_of_receipt_before_write_returns`, `test_height_of_receipt_is_synced_before_write_returns`.
