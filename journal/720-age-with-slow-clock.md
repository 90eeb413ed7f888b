# A low age after a start with a slow clock (S26)

**Found** by a model that read the code. Reproduced in a test: a relay whose clock is an hour slow started beside a source that was cut off an hour ago, and reported an age of 130 ms.

**Cause.** A relay derives the cluster's time from the timestamps that it receives, and a source that is cut off sends no new one.

**Fix.** Until its second view, a relay or a gateway also uses the time that its source reports with each certificate. A slow clock beside an honest source gives the same inputs as a correct clock beside a lying one,
and a cut-off region has fewer than f + 1 nodes to ask. So one of the two errors must remain, and too high an age is the safer one. A relay is never ready in that period, so a liar cannot change its readiness.

**No fix exists** without any source. An old copy of a whole directory is in [882](882-an-old-copy-of-a-relays-directory.md).

**Test.** `report_age_of_cut_off_source_after_start_with_slow_clock`.
