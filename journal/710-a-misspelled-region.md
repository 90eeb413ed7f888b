# A misspelled region passed `admin check`

**Found** by a reviewing tester (a model), in the first fix of [575](575-a-removed-region.md). A relay also started once with it, and refused its restart.

**Cause.** A region was refused if every epoch was known and none had it. That depended on which cluster files the client had fetched.

**Fix.** `admin check` always refuses an unknown region, and after epoch 1 a service never does.

**Test.** `accept_region_that_an_epoch_change_may_have_removed`.
