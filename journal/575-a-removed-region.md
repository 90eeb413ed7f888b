# A relay of a removed region did not restart

**Found** by the operations tester (a model). Epoch 2 added a relay's region, and epoch 3 removed it. The relay's next start failed with "invalid region".

**Cause.** The client looked for its region only in the trusted and the newest cluster file.

**Fix.** After epoch 1, a client whose region is missing prefers the first region, and a service logs a warning. `admin check` refuses such a region.

**A regression** of this fix is in [710](710-a-misspelled-region.md).

**Cost.** After epoch 1, only `admin check` refuses a misspelled region.

**Tests.** `accept_region_that_an_epoch_change_may_have_removed`.
