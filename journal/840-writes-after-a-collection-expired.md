# Writes that were issued after a collection failed as expired

**Found by** the admin fixer (a model), from two leads of a history tester (a model): a few hundred `other` errors, and Python writes that failed around epoch changes.

The recorded `other` errors are refusals of a full table, and expiries. Most of those were issued before the collection, as documented. But a stream in a cut-off region got expiries for lines from up to 3 s after `change-epoch` had ended.
Our own Python load, on 4 nodes, had no failure in five plain epoch changes. In three collections 30 of 538 writes expired, most of them after 5 to 7 s.
The operations tester (a model) showed it with nodes that were paused for 2 to 5 s.

**Cause.** A stale node confirms the old epoch, so the change is signed for it. Rust signed it again only within 3.3 s of its issue, because one node had stated the epoch's start. Python never did,
and repeated the expired request until its timeout.

**Fix.** Since [762](762-a-false-age-expires-a-write.md), f + 1 nodes state that start, so the limit is gone. Python signs such changes again too, also beside older ones of their batch, and ends an expired request at the first f + 1 refusals.

The same load then had 12 expiries in 528 writes, each within 1.7 s, and all issued before the command ended.

**Cost.** None found. A write from the pause of a collection still expires: it may precede a withdrawal that the collection has removed.

**Tests.** `test_stale_read_expires_only_changes_from_before_collection`, and one case of `renew_only_change_that_was_issued_after_collection`, which asserted the limit before.
