# An export that is cut between rows (K42)

**Found by** a tester (a model), in entry 401. `export | head` followed by `--replace` withdraws the missing routes, up to `--max-withdrawals`.

**Cause.** The cut file equals, byte for byte, the export of a smaller table. No reader can tell them apart unless the export changes.

**Fix.** The header states the last row's prefix, as the name of an empty column. `--replace` refuses a file without that row, and names the remedy for one that was edited.
Other rows may be deleted, changed and reordered.

**Cost.** The rows are unchanged, but a reader that compares the header, or requires equal field counts, now needs `sed '1s/,last_prefix.*//'`. So does an import by an earlier release.
Earlier exports have no such protection.

| Rejected by argument | Objection |
| --- | --- |
| A row count | It refuses an export from which the user has deleted any row. |
| A trailing comment | Plain CSV readers take it for a route. |
| Refuse withdrawals beyond a sorted file's last row | It refuses an ordinary restore after higher prefixes were added. |

**Test.** `refuse_export_that_is_cut_between_rows`.
