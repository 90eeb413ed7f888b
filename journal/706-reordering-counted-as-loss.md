# Reordering counted as loss (S55)

**Found** by a reader of entry 410 (a model): a test's limit had been raised from 572 to 1,197 extra copies, after it measured 693.

**Cause.** In a slow cluster a probe can commit before an earlier request of another stream. After 50 ms that stream had "lost" a request, and all of its 190 requests were sent again.

**Fix.** While the cluster is slow, the stream gets 150 ms. The limit is 572 again. Entry 482 had rejected a longer delay of these hedges.

**Cost.** In a slow cluster, a client leaves a node that drops requests up to 100 ms later.

**Test.** `add_little_load_and_no_connection_while_latency_varies_around_timeout`.
