# Fewer pairings, and a shorter tick

**Problem.** A tick cost each of 16 nodes 2.3 ms, nearly all of it in pairings: one for the certificate, and at the eight aggregators one more for the region's partial certificate. So the tick was 25 ms on one
machine and 30 ms at 120 nodes, and a request of the slowest region waits a whole tick.

**Method.** Peak with 16 nodes, 1,000 clients and 2 million prefixes, on 32 vCPUs of an AMD EPYC without AVX-512. Separate runs differ by more than most changes gain, so the nodes switched between the variants every 4 s,
in random order, within runs of 76 s. A cell is the median of six seconds' p50 and p99 in ms, and the cores of all nodes. The switches and the script are in `d9f0819` and `1e2ed45`. No run failed an update or violated a promise.

## The partial certificate

An aggregator verified its sum so that an invalid one proved it faulty. Without that, one invalid vote would get an honest aggregator banned (entry 1260).

| Option | Verdict |
| --- | --- |
| Verify it together with a certificate, in the library's multi-pairing | By estimate a third less for the pair, but one of them would wait half a tick for the other |
| Small regions send each vote to all aggregators | Eight more messages per vote take back about 40% of the gain, by estimate. Small clusters would also stop testing the path that 120 nodes use. |
| Nobody answers for a sum, and receivers verify a suspect's on arrival | Faulty nodes could spend pairings without limit |
| Regions with slack verify fewer certificates | By calculation 6 ms at the p99 for 4 ms at the median. Not built. |
| **The sum says whether its sender has verified it** | Chosen |

An aggregator sends unverified sums until an aggregate fails there, and from then on verifies them as before. An invalid sum that claims to be verified bans its sender. After any other, the receiver ignores that sender's
unverified sums for as long as a ban lasts. An honest sender finds the failure itself, since its own certificate holds its sum, and publishes again. So faulty voters can delay each honest aggregator's process once, by about
a round trip. Safety is untouched, because the certificate is still verified. One invalid signature makes the pairing return until the process restarts, which is the old cost.

Simulated with 32 nodes and seeds 1 to 5, `bad_signature` had windows of 1,008 to 1,392 ms before and 1,286 to 1,398 after, and `voters-bad_signature` 1,242 to 1,298 and 1,244 to 1,296.

## The tick on one machine

`TICK_PER_HOST_COST_RATE` sets it. Two runs, at 0.2 and 0.3% steal. From the third row on, each changes one thing in the row of 14 ms.

| Variant | Run 1 | Run 2 | `protocol`, cores |
| --- | --- | --- | --- |
| 25 ms, as before | 257; 290; 15.2 | 257; 288; 15.4 | 3.3 |
| **18 ms** | 255; 282; 17.0 | 255; 282; 16.7 | 4.1 |
| 14 ms | 255; 282; 17.3 | 257; 286; 17.3 | 4.5 |
| 11 ms | 266; 313; 17.8 | 267; 368; 17.9 | 5.0 |
| Partial certificates are verified | 264; 303; 17.9 | 265; 310; 17.9 | 5.4 |
| The API polls every 4 ms instead of 8 | 257; 293; 18.1 | 262; 304; 18.0 | 4.6 |
| Batches of 8 KiB are sent ahead instead of 16 | 257; 292; 17.7 | 260; 296; 17.9 | 4.6 |
| The mesh has no limit on its wake-ups | 256; 286; 17.0 | 255; 282; 17.3 | 4.5 |

- **Skipping the pairing saves 0.55 cores at a tick of 25 ms, and 0.85 at 14.** At 25 ms it gained no latency in two earlier runs. It is what pays for the shorter tick.
- **The machine is full at about 17.5 cores for the nodes and 7.2 for the clients and the proxy.** Above that, every variant is slower, whatever it shortens. We chose 18 ms, which is 0.6 cores below.
- **The target of 255 ms is missed by 27 ms,** and that of 0.5 cores per node by a factor of two: the p99 costs 0.1 cores per node more than the longer tick would. The network takes 226 ms, the tick 18 and the API's poll 8.
  The rest is serial work on busy hyperthreads: three verifications, two joins, two syncs and up to three pairings. Ed25519 is 8 of the 17 cores, and we found no library that is faster without IFMA.

## 120 nodes

Simulated at Peak with 2.67 cores per node, one seed.

| Tick; forward interval, ms | p50; p99 ms | `protocol`; `mesh`, cores | Busiest node, cores |
| --- | --- | --- | --- |
| 30; 30, as before | 276; 322 | 0.205; 0.061 | 1.12 |
| 30; 7 | 262; 302 | 0.209; 0.070 | 1.34 |
| **20; 7** | 254; 290 | 0.228; 0.076 | 1.38 |
| 15; 15 | 256; 292 | 0.244; 0.076 | 1.31 |
| 15; 4 | 250; 284 | 0.245; 0.083 | 1.48 |

The forward interval is the cheaper one, since only the proposer and its standby pay for it. The product has 19 and 7 ms. The lanes keep their intervals, which every node pays for.
Entry 1164 found a shorter forward interval 18 ms worse. That did not recur on these hosts without steal, and we did not look for its cause.
