# Refusals after an outage (K84)

**Found by** the client tester (a model). After a healed cut, a running stream reported a full table's refusals as `unavailable`, also 45 s later.

**Cause.** Only a receipt restored a failed stream, and a failed stream gets only probes. A full table gives no receipts, so f + 1 refusals did not arrive in time.

**Fix.** A refusal of a request's contents raises the stream from failed to late. A faulty node gains no rank that committing one probe would not give it.

**Test.** `confirm_refusals_after_outage_without_any_receipt` failed before the fix. The real case passed four runs of four.
