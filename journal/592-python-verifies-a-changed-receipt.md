# Python verifies a changed receipt (K92)

**Found by** the client tester (a model). It accepted a longer `root`, repeated `signers` and a metric in a withdrawal. None of these forges a route.

**Cause.** The conversion from JSON truncated hashes, made a set of the signers, and ignored unused and unknown fields.

**Fix.** It refuses each of them, as `curlew verify` does. Unchanged receipts verify as before.

**Test.** All nine cases of `test_changed_receipt_file_is_refused` failed before the fix.
