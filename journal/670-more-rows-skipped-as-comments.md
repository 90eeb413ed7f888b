# More rows that were skipped as comments

**Found by** the client tester (a model). `--replace` withdrew the routes of `#ERROR!` in a prefix list, `#WERT!;discard`, and rows whose first column is the next hop.

**Cause.** [594](594-formula-errors-in-other-languages.md) recognized such a value only before an address.

**Fix.** An upper-case word that ends in `!` or `?`, `NV`, and the form `N/D` are always errors. Under a text column, a line with a next hop is a row. A trailing comment may now hold a delimiter,
unless a value may follow it. Cost: a comment such as `#TODO!` needs a space after its `#`. In a prefix list, other words for `#N/A` still read as comments.

**Tests.** `refuse_failed_formula_in_any_language`, `skip_trailing_comment_with_delimiter`.
