# A change sealed too few voters

**Found by** the reviewer of 572 (a model). A regression: a change sealed the remaining voters, and then lacked a quorum of replies.

**Cause.** Since 572 a lost node accepts a plan, so it completed that quorum. Its seal reply does not count.

**Fix.** A node reports that it is lost, and an ordinary change needs a quorum without it before the seal.

**Cost.** One field in `CheckPlanResponse`.

**Test.** `seal_no_node_if_quorum_needs_lost_disk`.
