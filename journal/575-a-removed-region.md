# A relay of a removed region did not restart

**Found** by the operations tester (a model). Epoch 2 added a relay's region, and epoch 3 removed it. The relay's next start failed with "invalid region".

**Cause.** The client looked for its region only in the trusted and the newest cluster file.

**Fix.** A region is refused only if every epoch is known and none has it. Otherwise the client prefers the first region, and a service logs a warning.

**Cost.** A client that lacks earlier cluster files no longer refuses a misspelled region.

**Tests.** `accept_region_that_an_epoch_change_may_have_removed`.
