# A descheduled node downloads a delta again (open)

Entry [596](596-a-delta-that-is-downloaded-many-times.md) left a second copy in 2 of 24 runs. All sources were honest, so that breaks N4.

**Measured** by a model on four nodes, with a delta of 0.97 MB over 2 or 4 Mbit/s. All 24 plain runs sent one copy. With the returning node paused for 20 ms of every 40, 2 of 8 runs sent two or three.

**Cause.** A probe measures the time from its acknowledgment to its padding. A node that reads both at once sees a fast link, and only the best probe counts. It then hedges after 1.5 s.

**Not fixed.** With the median of the probes, faulty nodes could delay a reader by appearing slow. A second probe meets the same pauses.
The reader would need the received bytes of an incomplete message, which the mesh does not report. The cost is copies of a delta of at most 3 MiB, and no wrong answer.

**Test.** `download_delta_once_although_reader_is_descheduled` is expected to fail. Its messages arrive every 150 ms. At 40 and 100 ms the simulated network, which has no jitter, showed no second copy.
