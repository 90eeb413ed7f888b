# Routes that a gateway forgot (K31)

**Found by** the BGP tester and the recovery tester (models). Routes stayed after the router had withdrawn them, if a revert or a recovery had restored them.
After a collection, a gateway wrote 900 tombstones for prefixes that the table had refused.

**Cause.** The claim dropped routes without a receipt and those beyond the last few, and did not expect its own earlier entry to return. It treated a refused
request like an undecided one.

**Fix.** A claim remembers every route that it has submitted, the oldest in a Bloom filter of 256 bits. It also holds the highest rank that it has seen: a lower
tagged entry comes from a recovery, and a higher one from another gateway. An absent prefix gets a tombstone only for a recorded request.

Cost: version 3 of the import log, with 48 more bytes per prefix. Versions 1 and 2 are converted. A false positive of the filter replaces another gateway's
restored route until that gateway writes it again. Without a bound, a router could grow the log without limit.

**What remains.** A `revert` before the upgrade from 0.2.0 set no tag, and a log of 0.2.0 also claims a manual route that merely equals the router's. The log's earlier records tell them apart,
so the conversion now uses those (`own_restored_route_whose_submission_is_in_log_of_version_1`). But 0.2.0 drops them at each start and compaction. The table and the log are then the
same in both cases, so withdrawing one would withdraw the other. We keep the route. Claims that a collection ended are in [666](666-a-recovery-restores-a-forgotten-route.md).

A second reader (a model) checked that argument against the code of 0.2.0. In one history the gateway writes R, operator 2 overrides it, and its `revert` restores R at the version v. In the other, operator 2 adds R at the time v, and the router then announces R,
which 0.2.0 adopts. Both leave the entry (operator 2, v, R) and, after a restart, the single record `certified = R`. Any microsecond can be v, and decided requests leave no file. Only an archive differs, which a gateway does not have and whose retention is finite.
C13 requires the second route to stay. `own_restored_route_whose_submission_is_in_log_of_version_1` asserts that for the very claim and entry for which the expected failure asserts the opposite.

**Tests.** `own_restored_route_without_receipt_or_after_many_changes`, `own_earlier_import_only_if_recovery_has_restored_it`, `read_claims_of_version_2`,
`end_claims_of_overridden_and_refused_routes`.
