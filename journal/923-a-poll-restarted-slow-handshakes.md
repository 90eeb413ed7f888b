# A Python client with slow handshakes never found the next epoch

**Found by** test runs on a loaded machine, in which `test_only_change_from_before_collection_expires` hung four times. They left no stack, so the link to this cause is inferred.
In 32 repetitions under load it did not hang. In two of them the client needed 4 s to learn the epoch. With each handshake delayed by 1.2 s, the test waited for its whole timeout of 120 s.

**Cause.** An epoch change closes all connections. The poll for the next cluster file lasts 1 s, and then cancelled its handshakes, so each poll started from nothing.
Any round trip above a third of a second has that effect, also for a client that must find a cluster whose node keys have all changed.

**Fix.** A poll's handshake continues for up to 5 s, and the next poll uses it. Cost: after a cut, a poll may wait for the retransmission of an earlier SYN, at most until that limit.

**A second cause of failures.** In two of those repetitions the last write failed. The one error that was printed was `unavailable`, which the test did not retry. The test now repeats the submission, and also checks why the first two calls fail.

**Test.** `test_only_change_from_before_collection_expires`, with `handshake_delay_s` 1.2.
