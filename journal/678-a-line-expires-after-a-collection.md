# A line expired after a collection had ended

**Found by** the client tester (a model), in 2 of 4 runs of a stream.

**Cause.** A writer trusts its epoch for 1 s, so it signed the line for the ended epoch, and never ranked it again.

**Fix.** After a refusal within 3.3 s, a change that was issued after the collecting epoch's [start](662-a-change-takes-a-later-epoch.md) is signed again for that epoch. Cost: that second request.
With that alone, 2 of 24 lines still expired: the client repeated an expired request until its deadline. It now returns that refusal at once, and 32 of 32 lines were applied.

**Tests.** `renew_only_recent_change_that_was_issued_after_collection` and `report_expiry_without_waiting_for_deadline` check the rules. The real case needs an epoch change within 1 s, which a test cannot force.
