# A renewed change kept a future version

**Found by** the tester of [678](678-a-line-expires-after-a-collection.md) (a model), as its regression. A delayed line undid a later withdrawal.

**Cause.** It took its version from the future into the new epoch.

**Fix.** Such a change is not renewed. Cost: it fails as expired, as before 678.

**Test.** `renew_no_future_version`.
