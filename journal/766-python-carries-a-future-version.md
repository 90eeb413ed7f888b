# Python carried a future version into the next epoch

**Found by** the last tester of the writers (a model). A delayed write above a future version restored a route that was withdrawn in the next epoch.

**Cause.** It signed again over any lower version of that epoch, and every time is lower than a future version.

**Fix.** It does so only over another future version. Cost: such a write is also `superseded` by an earlier one of the new epoch.

**Test.** `test_future_version_is_not_signed_again_over_later_write`.
