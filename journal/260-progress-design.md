# 260: Progress from batches, announcements and one delay bound

**Problem.** With one signature per update, every delay created work: requests were resent, escalated and verified again. At Peak, f withholding nodes gave a p99 of
6 s, and at three times Peak 87% of the updates failed. About 150 constants tuned those reactions.

| Decision | Alternative | Why |
| --- | --- | --- |
| The proposer verifies, removes duplicates and seals its own batches | Propose the ingress nodes' batches | At 120 nodes each has one or two requests per tick, and a client's copies would reach every voter several times |
| Announcements carry their bodies | Ids only, with a fetch | A faulty ingress could start timers for bodies that it never serves, and the fetch adds 2 Δ to a budget of 20 |
| An announcement occupies a signed time slot | A rate limit at each receiver | 39 nodes could give each of 81 receivers different work, 81 times the limit. Overlapping slots are provable. |
| One timer for announced requests | Timers that follow the load | A faulty proposer controls the load that the others see |
| A term ends on complaints from a majority | f + 1 complaints | 39 liars and one slow honest node could remove every proposer |
| The term's number encodes its candidates | A separate placement message | The threshold signature already covers the number |
| Rate limits are charged from decided requests | A bucket per ingress | An operator limited to 10 updates/s got 4,125 through 8 nodes, now 125 |

Except for the last row these were argued, not built twice.

**Review.** A reader who had not written the code reported 11 findings against the liveness argument. Seven were fixed, most of them in `14ce911`. Still open:
offers can make the proposer fetch one batch from many nodes; a large request blocks its ingress's slots; immediate announcements are extra work in a stall.
Entry 262 shows that the last one matters.

**Not achieved.** The constants shrank, but the code did not.
