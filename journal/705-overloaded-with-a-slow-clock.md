# `overloaded` without a quorum, with a slow clock (S12)

**Found** by the author of entry 482 (a model), and reproduced in simulated time: with every certificate's age at 0, as a slow clock gives it,
`report_unavailable_although_decided_requests_get_receipts` failed.

**Cause.** A receipt proved a quorum if its certificate was newer than the request, by the client's wall clock.

**Fix.** No wall clock is used. A node must answer a request that was sent at least 400 ms after the failed one, and then send a height above all earlier ones.

**Cost.** If commits take nearly the whole timeout, an overload is reported as `unavailable`.
