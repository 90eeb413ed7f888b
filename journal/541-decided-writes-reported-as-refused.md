# Decided writes that were reported as refused (K41)

**Found by** the audit ([200](200-second-audit-of-the-promises.md)). A write in flight during a revocation or a collection ended as `unauthorized` or expired,
although the table held it.

**Cause.** The new epoch's nodes refuse the request, and cannot issue a receipt that verifies in their epoch.

**Fix.** After a refusal, the writer checks whether the epoch has changed, and if so compares a fresh read with the request. If the read fails, as with a
revoked credential, the write is `unavailable`. A refused second signature leaves the first receipt's result.

Cost: one certificate read after each refusal. Such a success has no receipt, so `--receipt` exits with 1 and says that the update is certified.
`Client::submit_request` alone still returns the refusal.

**Tests.** `report_write_that_was_decided_before_its_refusal_as_applied`, `test_write_that_was_decided_before_collection_is_applied`.
