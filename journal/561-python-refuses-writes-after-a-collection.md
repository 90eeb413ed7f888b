# Python refused writes after a collection (K61)

**Found by** the history tester (a model), in one run: four writes that were issued up to 2 s after a tombstone collection failed as expired.

**Cause.** A change belongs to an epoch only if the client learns of it within 1.5 s. Python learned it from the change's own read, which waited behind
earlier batches. One expired change also failed its whole batch. The run was not repeated, and the test forces both causes.

**Fix.** If no read has shown the epoch 0.3 s after a call, the client asks all nodes for the next cluster file. An expired change fails alone.
Cost: those calls, while reads are slow. A client that reaches no node for 1.5 s still refuses, since its change may precede a collected withdrawal.

**Test.** `test_only_change_from_before_collection_expires`.
