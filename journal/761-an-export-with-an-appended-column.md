# An export with an appended column was refused

**Found by** the reviewer of [542](542-an-export-cut-between-rows.md) (a model), as its regression. `diff` also gave no sign of a cut export.

**Cause.** A comment that is appended to a row falls under the header's `last_prefix`, which had to be empty.

**Fix.** That column is ignored if a named one follows it. `diff` warns of a cut. No cost.

**Tests.** `read_export_with_appended_comment_column`, `refuse_export_that_is_cut_between_rows`.
