# An import exceeded `max_entry_count` (K48)

**Found by** the core tester (a model): an import into a table of 21,000 entries with a limit of 25,000 left 27,000, and exited with 0.

**Cause.** The ingress compared each request with its chain, and ignored its other admitted requests.

**Fix.** A request that fits only if those fail waits until they are proposed or refused, and is then checked again. Refusing it at once would send the client to a node that knows none of them.
Requests that different nodes admit within one round trip can still exceed the limit together. Validity may not depend on the table, and a proposer that dropped them would look like a censor.

**Cost.** Near the limit, an ingress looks up the prefixes of its unproposed requests.

**Tests.** `count_concurrent_requests_toward_max_entry_count`. `count_requests_of_different_nodes_toward_max_entry_count` is the expected failure.
