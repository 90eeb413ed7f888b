# A queued Python call's error names no node (open)

**Found by** a second reader (a model), who saw that the test of entry 763 had stopped checking `errors_by_node` for delayed calls. With that check restored, three of its four cases fail.

**Cause,** from the error's text only. Since each call has its own deadline, one that waits behind an earlier batch reaches it before any node has failed for it.

**Fix.** None is built.

**Test.** `test_error_of_queued_write_names_silent_nodes` is an expected failure.
