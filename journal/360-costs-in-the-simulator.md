# 360: Costs in the simulator

**Problem.** Real processes failed 87% of their updates at three times the peak, and missed the 2 s promise under slow or withholding nodes. The simulator saw none of it, since events took no time.

| Option | Result |
| --- | --- |
| Charge the measured wall time of each event | Not deterministic, and signatures are checksums there. Not built. |
| Cost annotations inside the protocol | Would not survive its rewrite, and can be forgotten. Not built. |
| Higher costs at lower rates | The protocol's windows count requests, so it would behave differently. Not built: a healthy second of the peak takes only 2 s of CPU time. |
| **Charge at the boundary** | Calls of the signer and verifier, message bytes and logged updates. The threads of a node share its cores by weight. |

The unit costs are from entries 020, 063, 114 and 180. The costs per event, request and byte divide entry 180's "rest of the protocol thread" by guess. Nothing was fitted to the results below.

## The old protocol

Commit `6cd2d81` with the first version of the model, which landed as `4237913`. Seed 1, one run each, one update per request. Simulated clients failed over each request and gave up after 10 s.
The real runs are of `74aeff0`, last 30 s, and have one client per region with limits on its retries.

| Load | Nodes; cores each | Simulated | Real, on 32 vCPUs |
| --- | --- | --- | --- |
| 20,000/s for 3 s | 16; 2 | p50 276 ms, p99 312 ms | 271 and 313 ms |
| 30,000/s for 7 s | 8; 3 | p99 558 ms | 540 ms |
| 40,000/s for 7 s | 8; 3 | 38% fail; 13,900 receipts/s | 4% fail |
| 60,000/s for 7 s | 8; 3 | 69% fail; 8,600 receipts/s | 87% fail |
| `slow`, 12 s | 16; 2 | 17,390 fail | 20,961 fail |
| `withhold`, 12 s | 16; 2 | p99 1.4 s | p99 6.1 s, 594 fail |
| `kill-proposer`, 12 s | 16; 2 | p99 8.6 s, 42 fail | Worst region 2.5 s; 70% failed on a busy host |

So it reproduces the collapse under overload and slow nodes. **It did not reproduce the one under `withhold`.**

**A wrong cost.** The first model charged the mesh thread 35 µs per message and 10 ns per byte. The new protocol sends many small messages, so its proposer fell behind after a failover and lost
its term twice more. But most of the 35 µs is a wake-up, which a busy thread does not pay. With 9 µs per datagram and 26 µs per wake-up the same run had one term change. The table above was not repeated with that.

**Safety under load.** The oracle copies its table at every vote. Few prefixes would make that cheap, but then late requests are superseded, which hides censorship. So a load checks only bans by default,
and one random seed in eight has limited resources with all checks.
