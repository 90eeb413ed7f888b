# New views behind a one-way cut

**Problem.** `keep_promises_during_partitions` failed with 36 violations, the first being "region 0 had no quorum and answered NewView". CPU load and messages forwarded
around the cut were the first guesses.

**Measured.** Four nodes, and a one-way cut of 5 s between two pairs of regions, one run each:

| The proposer is on the side that | Violations |
| --- | --- |
| Only receives | 0 |
| Only sends | 37, all reads on the receiving side. Their sequence stops at 116. |

**Cause.** The proposer does not wait for certificates, so it proposes until its links time out, after about a second. The receiving side gets those proposals and the
other side's votes, and adds its own. A quorum has signed each such view, so it is that side's last decided view. The checker took a link that is cut in one direction
for cut in both, and concluded that no such certificate could exist. The test failed only if the proposer was on the sending side.

| Option | Assessment |
| --- | --- |
| Stop proposing 500 ms after the last certificate | Reasoned only. A slow round under load would stop the pipeline, and no answer would become more correct. |
| Do not serve such a view | Withholds a decided view, against P4b. |
| Allow new views for a fixed time after every cut | Weakens the check for two-way cuts, where no such view can form. |
| **Follow the direction of links** | Chosen. A new view is a violation if no quorum's votes can reach the region. |

The checks of two-way cuts and of the sending side are unchanged. On the receiving side, a receipt, another error than `unavailable` and a failed read remain
violations. `commit_no_request_of_side_that_only_receives_from_proposer` always puts the proposer on the sending side.
