# An export that is cut between rows (K42, open)

**Found by** a tester (a model), in entry 401. `export | head` followed by `--replace` withdraws the missing routes, up to `--max-withdrawals`.

**Cause.** The cut file equals, byte for byte, the export of a smaller table. No reader can tell them apart unless the export changes.

**Options, none built yet.**

| Option | Objection |
| --- | --- |
| The last prefix as the name of a fourth, empty column | Parsers that require equal field counts refuse every export. Only filtered ones have that cost today. This is the option left to try. |
| A row count | The same, and it refuses an export from which the user has deleted a row. |
| A trailing comment | Plain CSV readers take it for a route. |
| Refuse withdrawals beyond a sorted file's last row | It refuses an ordinary restore after higher prefixes were added. |

**Test.** `tests/known_issues/replace_accepts_cut_export.sh`, an expected failure.
