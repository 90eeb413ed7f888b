# Rows before a repeated header (K86)

**Found by** the client tester (a model). If no row of the first of two concatenated CSV files had a valid prefix, its rows vanished, and `--replace` withdrew their routes.

**Cause.** The search for the header took everything above the last header for titles.

**Fix.** Lines between two headers with the same columns are rows, so they get their error. Valid files read as before.

**Test.** `refuse_invalid_rows_before_repeated_header` failed before the fix.
