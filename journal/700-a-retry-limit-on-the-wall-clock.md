# A retry limit that was tested on the wall clock (F41)

**Found** in a test run at a load average of 60: `limit_retries_under_overload_and_outage` failed once. Entry 096 has an earlier case.

**Forced** by stopping the test's process after every 5, 20 or 50 ms, one run each.

| Pause | Failed runs of 3 | Transmissions, at a limit of about 600 |
| --- | --- | --- |
| 0 or 60 ms | 0 | |
| 150 ms | 1 | 688 |
| 300 ms | 1 | 723 |
| 500 ms | 3 | 705, 717, and once `unavailable`, since no node answered within 3.3 s |

**Cause.** We had guessed that refusals slower than 50 ms cause hedges. They do not: in simulated time the limit holds for refusals of up to 310 ms.
The pauses delay the first answer beyond 400 ms. The client then hedges on its two unused streams, 100 requests each, as it must for a silent node. The test was wrong.

**Fix.** The test runs in simulated time, with the same request counts and limits, on 40 schedules of refusals. It no longer covers the transport, which the other mock tests do.
