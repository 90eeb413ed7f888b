# The baseline against the final code

The baseline `530912030fbe` (008) and a later commit ran alternately on 32 vCPUs, at 20,000 updates/s and 2 million prefixes. Each pair had a new seed, and each series a fresh machine.
Each commit used its own harness, and no run had a violation. These are all the runs.

| Later commit | 16 nodes, baseline p99 ms | 16 nodes, later p99 ms | 120 nodes, baseline: failed updates | 120 nodes, later p99 ms |
| --- | --- | --- | --- | --- |
| `2fe99fd` | 293, 298, 288 | 260, 260, 258 | 316,700; 379,700; 315,200 | 298, 297, 297 |
| `805a22c`, 20 s | 284, 283, 321 | 258, 256, 261 | 298,300; 341,100; 304,000 | 296, 300, 305 |
| **`bb5e79d`, final**, 15 s | 307, 277, 273 | **253, 254, 255** | 257,100; 247,000; 240,200 | **298, 296, 294** |

No update failed on a later commit. At 16 nodes the last series went from 10.1 to 12.0 node cores to 4.9 to 5.8.

**The target of 260 ms at 120 nodes is missed, and nothing after `2fe99fd` moved it on one machine.** Entry 102 has the stages: 225 ms of network, a tick of 45 ms that the machine cannot afford to shorten,
and the work. On separate machines the tick is 15 ms, and p99 is 266 ms (104, 105).

**The host matters more than any recent change.** Three full-load runs of `e135db8` on one machine gave 1,138, 309 and 5,042 ms. In those three rounds its vCPUs waited 1,668, 10 and 700 s for the host.
In the last series above they waited under 3 s per round. Record that wait, or the steal time, beside every timing.

## A second command waited for the first

Commands in a row took about 400 instead of 215 ms in 3 of 12 cases. `route add` reads first, at the height of the client's last receipt, and could reach a node that verifies
unawaited certificates only every 250 ms. An aggregator also left the certificate for "the next proposal" when the stream was about to go idle. With both fixed together, 40 commands took 199 to 245 ms.
