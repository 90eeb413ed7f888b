# A delta that is downloaded many times (K96, open)

**Found by** the history tester (a model). Over links of 2 to 4 Mbit/s, a returning node received 3.3 to 5.6 times the table difference.

**Cause.** Only chunks get a timeout from the measured bandwidth. A delta of up to 3 MiB is hedged after 1.5 s, and nothing cancels the other copies.

**No fix is built yet.** Deltas between regions could be limited to about a chunk's size.

**Test.** `download_delta_once_over_slow_links`, an expected failure.
