# Unknown fields of a JSON document (K87)

**Found by** the client tester (a model). With a misspelled `filter`, `--replace` withdrew everything outside the intended scope.

**Cause.** Only the routes refused unknown fields, although the manual says that any is an error.

**Fix.** The document accepts only an export's fields. The cost is that other top-level fields must be removed. `route_count` is not compared, since users edit the list.

**Test.** `refuse_unknown_field_of_json_document` failed before the fix.
