# A slow period stalls catch-up (K95)

**Found by** the history tester (a model). A node of four began a transfer at 50 kbit/s. The links recovered and another node crashed. Writes stopped for 18 s, 58 s and over 100 s.

**Cause.** The sources had discarded chunks that waited too long. The reader's timeout, of up to 300 s, came from probes of the slow links, and it probed only unmeasured nodes.
Its estimate of the answer latency was as stale.

**Failed attempt.** Always repeating the oldest probe cost 2.12 tables instead of at most 1.5 on the slowest simulated links, and the real case still stalled in one run of two.

**Fix.** The reader repeats probes only while no certificate forms, and discards the latency estimate when one is eight times faster than all others. The real case then committed
2 to 4 s after the recovery in six runs of six. The cost is up to half of one slow link while a chunk is late and there is no quorum. A node that the quorum does not need still waits for its timeout.

**Test.** `request_lost_chunks_again_soon_after_slow_links_recover`. It does not cover the latency estimate, which only the real case showed.
