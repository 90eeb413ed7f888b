# Terms failed while a quorum caught up (K54)

**Found by** a matrix run. The history tester (a model) then showed that placement elects a node that is far behind, and that the quorum margin counts it.

**Measured** in `lagging-quorum`, from the heal: 0.8 s for four refusals in a row before the transfer began, 0.9 s for the transfer, and two failed terms. The second
ended just as the first certificate formed, and cost a round of nacks.

**Cause.** No heartbeat said that a node was catching up.

**Fix.** A node whose view is `RETENTION_TIMEOUT` older than its newest certificate is `stalled`. While f + 1 peers also claim a newer view, it does not count toward the quorum that
complaints need. Without that condition, a certificate whose table never comes would stop all elections. One refusal starts a transfer if the timestamps are over 60 s apart.

| Variant, seed 1 | Window |
| --- | --- |
| Before | 2,816 ms |
| Lagging nodes do not count | 2,222 ms |
| Also hedged refusals count; or claims count in a term with certificates | 2,222 ms each: there are no hedges yet, and killed nodes look alive for 1 s |
| Lagging nodes do not count, and one refusal | 1,828 ms |

**Left.** The term that had certificates still ends once. A catch-up that itself takes over 2 s still delays writes, since a vote needs the table: at 4.5 µs per update,
joining 450,000 takes 2 s. The matrix case of the report was not run again.

**Cost.** Such a node fails `/ready/write` after 2 s instead of 3.

**Tests.** `keep_latency_promise_when_quorum_needs_lagging_nodes`, `keep_term_while_quorum_waits_for_lagging_node`, `neither_elect_nor_count_lagging_node`.
