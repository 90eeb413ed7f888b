# A tick that depends on how many nodes share a host

**Problem.** We had blamed the gap between 297 ms and the target of 260 on the one machine that all 120 nodes share (102). The first run on 24 machines, with requests of 100, gave p99 323 ms.
So the shared machine was not the cause. When half of the traffic comes from a distant region, p99 is that region's 210 to 225 ms, about 35 ms of work, and one whole tick of 45 ms.

## The tick

24 machines of 8 cores, full load, one run of 16 s each on the same seed. Both had the first two rejected changes below.

| Tick | p50 ms | p99 ms | Node cores |
| --- | --- | --- | --- |
| 45 ms | 268 | 305 | 17.9 |
| **15 ms** | **246** | **272** | 25.8 |

An operator with a machine per node pays 0.07 core each for 30 ms. On one machine, 34 instead of 45 ms already costs 2.4 cores and the slack (102), so 15 ms would saturate it.

| Option | Result |
| --- | --- |
| Adapt to the time until half of the proposer's region has voted | It does not tell the cases apart. The median was 11 to 16 ms on one machine, and 10 to 18 ms on separate ones. |
| Shorten the tick until queueing appears | Not built: it would settle at saturation, where p99 is worst |
| A setting | Not built: a default must be right |
| **Count the nodes per IP address in the cluster file** | All nodes compute the same tick, so their quotas agree, and no faulty node can change it |

The tick is now the largest of 10 ms, 125 µs per node and 375 µs per node of one host. The price: a faulty peer's free message rate triples at 120 separate nodes, and
Byzantine processes have run only with the 45 ms tick there, or at 16 nodes with 10 ms. The simulator gives each node its own address, so it covers 15 ms.

**It found a bug at once.** `keep_term_when_39_of_120_nodes_step_clocks_and_restart` failed. A proposal is direct if the next might come too late, which a long tick made true for the empty
proposal that follows a batch. With a short tick it went only through the aggregators. If those were dead, no certificate formed for over 600 ms. Every empty proposal is now direct.

## Three ways to get the vote out sooner, none kept

By reading the code, a vote could wait for the log file to grow, for the pairing of a piggybacked certificate, and for an adoption's fsync. Each change includes the earlier ones.
120 nodes at full load on 32 vCPUs, 15 s per run, three seeds:

| Variant | p99 ms | Node cores |
| --- | --- | --- |
| Unchanged | 318, 288, 292 | 15.2, 14.4, 15.7 |
| Grow the log between commits | 320, 306, 296 | 15.6, 15.8, 14.4 |
| Verify and poll timers after the vote | 350, 300, 290 | 14.4, 16.2, 15.3 |
| An unawaited adoption shares the next vote's fsync | 303, 291, 310 | 15.2, 15.3, 14.3 |

None is outside the noise. On a machine that lost 9 to 15% of its time to its host, ten such runs gave 311 to 449 ms in no clear order. On 24 machines the first two gave 305 against 302 ms.

## What entry 102 had not measured separately

120 nodes, 2,000 updates/s, 15 s, one change reverted per run. The host starved the machine in two of three rounds (p99 up to 840 ms in any variant), so this is the one quiet round.

| Reverted | p99 ms | Node cores | Pairings per node and second |
| --- | --- | --- | --- |
| Nothing | 263 | 7.1 | 8.8 |
| Deadlines: a fixed tick | 285 | 7.4 | 9.2 |
| Verifying every 250 instead of 150 ms | 262 | 8.0 | 11.0 |
| Merged timer wake-ups | 261 | 7.2 | 8.7 |
| No pings between heartbeats | 261 | 6.3 | 6.5 |

So deadlines gain 22 ms, and rarer verification about 0.8 core. The last two have no gain under load that one run can show.
