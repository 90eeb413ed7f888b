# 131: The commit gap of an epoch change, over the wide area

**Problem.** The limit is 3 s at 2 million prefixes, and journal 081 had only 4 honest nodes on loopback.

**Method.** `replay` got a `change_epoch` action that runs the real `curlew admin change-epoch`, and the testnet got standby hosts. Rotating three keys in place would have
needed no new hosts, but would skip the table transfer and the new addresses. The revoked operator is outside the trace, so "no failed update" stays a strict check. Its
refused requests are not in the history, so one that reached the table would violate P3.

**First results**, on 32 vCPUs at 2 million prefixes and 20,000 updates/s, one run each. Neither had a violation or a failed update.

| Seconds after the first seal (median node) | 16 nodes, 5 of them liars | 120 nodes |
| --- | --- | --- |
| Entered the epoch | 0.47 | 0.81 (0.53 to 1.12) |
| Reaches a quorum | 1.00 | 1.80 (1.55 to 2.34) |
| First term | 1.20 | 2.05 |
| **Commit gap** | **1,110 ms** | **3,057 ms** |
| p99 of the whole run | 1,724 ms | 4,985 ms |

Both already had two changes that I chose by counting round trips. The cluster file travels over the coordinator's open connections, which saves two. And the wait for members beyond
the quorum fell from 300 to 50 ms, now that they can fetch the table (journal 130). An attempt to measure these on a machine at load average 80 gave gaps of 3.5 to 7.6 s, and no usable comparison.

**Where 120 nodes lose time.** The same steps took twice as long, while nodes used 22 cores without committing anything: 7,140 QUIC handshakes share one machine. The logs and counters showed avoidable work too.

| Observation | Change |
| --- | --- |
| 104 sealed nodes elected a new proposer of the *old* epoch during the handover. | A sealed node never complains. |
| Nodes refused requests until their links were up, so clients tried nearly all nodes: 1,231 connections against 388 in a healthy run. | For 2 s after its entry, a node holds requests. |
| A dialer kept probing every 125 ms during its handshake (from reading the code). | It pauses. |

With these three, 16 nodes of a dev build on 8 shared cores (5,000 prefixes, 4,000 updates/s) had gaps of 1,729 ms, and 1,362 ms with 5 silent nodes. At 120 nodes and full load, later builds had gaps of 2,491 and 2,263 ms, and 2,593 ms with 39 liars of all behaviors. Those builds also had a cheaper trie.

The logs also had a false error: a member without the starting table reported its own boot record as forged, because it knew no height yet.

**Wrong guesses.** I suspected point decompression when a node loads the file, but keys are stored uncompressed. I suspected slow start on the new links, but their window is fixed.

**Not built.** Keeping QUIC connections across epochs would remove the largest step, 0.5 to 1 s. It needs an epoch in every message and a mapping of node indexes under live links.
