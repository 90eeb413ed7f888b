# Formula errors in other languages (K94)

**Found by** the client tester (a model). By reading: a row whose prefix cell holds `#NV` or `#WERT!` is a comment, so `--replace` would withdraw its route. The test confirmed that the row was skipped.

**Cause.** The reader knew only the nine English error values.

**Fix.** A `#` with an upper-case word, followed by a next hop and no prefix, is a row, and so an error. The cost is that a comment such as `#VIA,192.0.2.1` needs a space after its `#`. In a list without next hops, only the English values are recognized.

**Test.** `refuse_failed_formula_in_any_language` failed before the fix.
