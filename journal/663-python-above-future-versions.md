# Python's writes above a version from the future

**Found by** reading (a model), and shown on a testnet. A withdrawal lost to another directory's undecided route from 2 s before. A write whose read had missed the future version was `superseded`.

**Cause.** Python added 1 to such a version, so two writers tied. It did not check its receipt for one.

**Fix.** It uses Rust's increment, which grows each second, and signs a prefix's newest call again within 3.3 s. Cost: that second request.

**Tests.** `test_later_call_outranks_undecided_write_above_future_version`, `test_write_outranks_future_version_that_its_read_has_missed`. `test_version_skips_tags_of_gateways` now sets the increment to 1.
