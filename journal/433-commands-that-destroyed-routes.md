# Commands that took missing data for absent routes

## Partial exports

`export >>FILE` on a full disk left a file that ended in a cut metric, and `--replace` took it for a whole table of 900 routes. The marker that holds the header's
position was skipped for `O_APPEND`, where Linux ignores the offset of `pwrite`. The export now clears that flag for the one write.

A row count or a trailer would also catch `export | head`. Either breaks programs that read the export as plain CSV, so we added a weaker rule instead:
with an export's header, a missing final line ending is an error if a route at or after that row would be lost. Refusing every such file would refuse many typed ones.

## Filtered exports

The file must state its filter, since nothing else distinguishes it from a small table.

| Place in CSV | Why not |
| --- | --- |
| A comment before the header | Other readers take it for the header. |
| A comment after the header's last name | It renames `metric` for them. |
| A last comment line | They get an invalid row, and `head` or `sort` loses or moves it. |

The name of an empty fourth column survives spreadsheets, and 0.2.0 refuses it as unknown. The first reader looked only at the last column, and so rejected
copies with reordered or added columns.

`--scope` selects by prefix, so `--replace` can apply it exactly. `--operator` and `--via` cannot be applied: a route that matches now may have existed, without
matching, at the time of the export, and would be withdrawn.

## Revert

`--since 15` was a time in 1970, and emptied a table whose archive began empty. Numbers now need 10 digits, which also refuses `20270108` and milliseconds.
We considered `--max-withdrawals` for `revert`. Undoing a bulk update is its purpose, so the limit would refuse nearly every real use.

With `--operator`, a withdrawal that the archiver missed and whose tombstone was collected counted as someone else's, and `revert` exited 0. Restoring it could undo a
rightful withdrawal. So `revert` lists it and exits 8, as it now does for every selected prefix that it leaves.
