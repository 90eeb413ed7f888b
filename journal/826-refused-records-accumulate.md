# Each retry on a full table left more records

**Found by** the reviewer of the writers' fixes (a model), as a regression of [562](562-a-refused-write-is-decided.md). Six runs of a stream of 200 refused lines left 48 files.

**Cause.** Each step of the bisection and each retry kept its record, and only a certified entry removed one.

**Fix.** Of refused updates with the same prefix, operator and route, only the highest needs a record. A record without such an update is removed. Distinct refused routes still keep theirs.

**Tests.** `keep_one_record_of_refused_routes_and_drain_none_into_table`, `test_full_table_proves_absence_of_withdrawn_prefix`.
