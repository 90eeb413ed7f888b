# A queued Python call's error named no node

**Found by** a second reader (a model), who saw that the test of entry 763 had stopped checking `errors_by_node` for delayed calls. With that check restored, three of its four cases fail.

**Cause.** Each call has its own deadline. One that waits for a batch, a permit or the clock's lock reaches it outside any call to a node, and raised an error with an empty list.

**Fix.** The pool remembers each node whose last call is unanswered or has failed. Such an error lists those of the time that the call waited. It omits refusals, which concern another request. Cost: one stored error per node.

**Test.** `test_error_of_queued_write_names_silent_nodes` now checks all five calls at each of the four steps. Without the fix, three steps fail.
