# A drain installed a route that a full table had refused

**Found by** the reviewer of the writers' fixes (a model), as a regression of [562](562-a-refused-write-is-decided.md). After the limit was raised, `drain --to` created a refused prefix, and it applied one part of a refused atomic request.

**Cause.** A refused request kept an ordinary record, and `drain` derives routes from those.

**Fix.** Both clients rename that record to `.refused`. `drain` and `revert` only cancel its updates. Earlier releases ignore the file, as they had deleted it.

**Test.** `keep_one_record_of_refused_routes_and_drain_none_into_table`.
