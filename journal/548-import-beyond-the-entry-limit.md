# An import exceeded `max_entry_count` (K48)

**Found by** the core tester (a model): an import into a table of 21,000 entries with a limit of 25,000 left 27,000, and exited with 0.

**Cause.** The ingress compared each request with its chain, and ignored its other admitted requests.

**Fix.** A request that fits only if those fail waits until they are proposed or refused, and is then checked again. Refusing it at once would send the client to a node that knows none of them.

**Second fix.** Requests of different nodes still exceeded the limit together, and the history tester (a model) found that one node with a hung disk admitted new prefixes for ever. The proposer now applies the same rule, and drops what does not fit.
That does not look like censorship, since every node sees in its own chain that the request no longer fits. The ingress refuses it once the decided table has no room. If the term has changed since, an earlier proposer may have had room,
so the answer is `unavailable`.

**No fix exists** for requests that hold votes from an earlier term: their voters sign nothing that omits them. For the same reason validity may not depend on the table, so a faulty node can exceed the limit.

**Cost.** Near the limit, an ingress and the proposer look up the prefixes of their unproposed requests. A dropped request is refused only after a commit.
In a reviewer's load of six streams on a busy machine, six runs each ended with 606 to 622 of 600 entries before, and with 600 after. The slowest line took 2.9 to 3.9 s before and 3.8 to 5.9 s after, but the builds differ in other fixes too.

**Tests.** `count_concurrent_requests_toward_max_entry_count`, `count_requests_of_different_nodes_toward_max_entry_count`, and `keep_proposer_and_decide_no_refused_request_while_all_nodes_fill_table`, which left 1,090 of 1,000 entries without the second fix.
