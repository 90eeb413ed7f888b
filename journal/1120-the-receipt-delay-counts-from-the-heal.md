# The receipt delay counts from the heal

**Problem.** After a cut of over 5 s, a node holds its receipts for 1 s, so that the members of a forced recovery can call it first ([933](933-removed-nodes-after-a-healed-cut.md)).
That second began when the ingress noticed a quorum: after a probe's round trip, a status snapshot and a poll. So the first commit took 1.5 s, against 0.95 to 1.27 s without the guard.

| Option | Assessment; only the last was built |
| --- | --- |
| Hold receipts only after a datagram from a caller | It needs a second path through the firewall, and covers less when the callers' path heals later |
| Count from the first link that returns | The quorum, and the callers' path, may return much later |
| **Count from the last link's return, minus its shortest round trip** | A link comes up only after a probe's round trip, so its path worked by then |

A quorum that needs relayed paths has no such time, and counts from its detection as before.

**The guard's margin.** The old detection time was part of it. With a round trip r, a call of three round trips had at least r + 1,000 - 400 - 3r ms to spare. Callers now call every 200 ms,
which leaves 1,000 - 200 - 3r. That is as much or more up to r = 200 ms. It costs 20 connection attempts per second to each lost node, instead of 10. The firewall experiment of 933 was not repeated.

**Measured** with `matrix partition-half --nodes 8 --rate 100 --prefixes 2000 --clients per-region`, alternating, on 32 cores with a load average of 150 to 240 and under 1% steal.
The later build is a development build, and has other changes too.

| Seed | `first_commit_ms`, 0.4.0 | After | `window_p99_ms`, 0.4.0 | After |
| --- | --- | --- | --- | --- |
| 1121 | 1,524 | 1,240 | 1,956 | 1,853 |
| 1122 | 1,506 | 1,195 | 1,900 | 1,765 |

The first commit is now within the range that 933 measured without any guard. Both tests of that entry are unchanged.
