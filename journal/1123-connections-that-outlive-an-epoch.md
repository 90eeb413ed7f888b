# Connections that outlive an epoch

**Problem.** An epoch change stopped writes for 2 to 5 s, and one at Peak failed 23,984 updates ([961](961-the-matrix-at-peak.md)). [693](693-latency-of-an-epoch-change.md) had split it: 0.49 s for the coordinator,
0.41 s for new links, 0.12 s for the election, and the rest for 1,000 clients that reconnected and hedged at once.

| What stays | How | Rejected, without a measurement |
| --- | --- | --- |
| Clients' connections and calls | The server replaces its TLS configuration and routes, and closes only revoked credentials, retired keys and tokens. It verifies chains again only if an authority is gone. | Verifying every connection again costs a signature each |
| Admitted requests | The old ingress hands them to the new one, which verifies them under the new file and checks their deadlines. Its refusals are `unavailable`, since the seal may have decided the request. | One ingress with a replaceable cluster could submit a request that it had verified under the old file |
| Links between nodes | Each stream's first byte has its sender's count of epochs since the handshake. The later end holds up to 64 KiB of early messages, and a link whose peer does not follow within 1 s is closed. | An announcement before `Connected` costs half a round trip. Streams are unordered, so it would still need a tag. |

**What the closing had done silently.** It told idle clients of the new epoch, so each stream now gets a response with `epoch`. And it ended the coordinator's calls before the node removed its stored starts.
A late call could now have written a boot nonce after that removal, so a lock ends them.

**Two costs that appeared by reading the path.** All streams of a client announce the epoch together, and each started a download of the file: now one does, and another after 200 ms.
Storing the file parsed those of all earlier epochs, in the pause: now it only checks that they exist. Neither was measured alone.

**Not in the product: a vote for term 1 at the epoch's start (`4bdabe2`).** The first election waits for a heartbeat, its acknowledgment and the complaints. A vote in the first heartbeat gave windows of 1,524, 1,360, 1,278 and 1,312 ms in
`simulate-load epoch --nodes 16 --rate 2000 --duration-s 9` with seeds 1 to 4, against 1,474, 1,562, 1,482 and 1,422. The simulator still restarts the processes at an epoch change, so it overstates both.

**Measured** with `matrix epoch --rate 200 --prefixes 5000 --clients per-region` on 16 nodes, alternating, on 32 busy cores. The later program is a development build with the new client failover too.
Without any fault, p99 was 500 to 700 ms there, against about 300 on a quiet machine.

| Seed | Program | Steal | Entry after the first seal, s | First term, s | Commit gap, ms | Window, ms | Most connections per second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1121 | 0.4.0 | 15% | 0.44 to 0.78 | 1.21 | 1,241 | 1,936 | 51 |
| 1121 | After | 18% | 0.53 to 0.74 | 0.98 | 747 | 1,490 | 16 |
| 1122 | 0.4.0 | 25% | 0.50 to 0.88 | 1.27 | 1,274 | 1,893 | 49 |
| 1122 | After | 20% | 0.45 to 0.69 | 0.90 | 899 | 1,396 | 17 |

No update failed. A run with 1,000 clients at 2,000 requests/s failed 9,604 updates, but that machine had a p99 of 1.6 to 2.6 s before the change began. The collection beside it could not reach the nodes, and sealed none.

**With 1,000 clients** and 2 million prefixes: `61d0c15` without link-time optimization, 16 nodes on 32 vCPUs of AMD EPYC, 0.1 to 1.1% steal, one run each. No update failed, and no promise from P1 to P4 was violated.

| Seed | Requests/s | `epoch`, window in ms | `collect-tombstones` | p99 of the seconds before the first seal |
| --- | --- | --- | --- | --- |
| 1121 | 20,000 | 4,243 | 4,284 | 470 to 2,400 |
| 1123 | 20,000 | 2,363 | 2,687 | 520 to 880 |
| 1122 | 10,000 | 1,349 | 1,548 | 280 to 400 |

At 10,000/s, nodes enter the epoch 0.39 to 0.57 s after the seal, also with a collection, and its first term at 0.8 s. At Peak that machine is slow before the change. The backlog then takes 4 s or more to drain,
with 33,000 to 53,000 hedges per second, and a collection's entry took up to 1.3 s. So Peak still misses the promised 2 s.

**The window of 1 s is not reached.** The coordinator's two round trips take half a second, and the first election 0.4 s more. Next: the vote above, then sending the starting table together with the file,
which needs another answer to the model's rule that a quorum stores it first.
