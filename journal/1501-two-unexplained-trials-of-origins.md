# Two unexplained trials of origins, and their cost at Peak

[1321](1321-what-origins-left-open.md) left one slow failover and one skipped hold-down without a cause, and had only one calm pair of runs at Peak.

## The skipped hold-down

**A wrong guess** was that the gateway had renewed before it saw the expiry. We cut off the gateway's region 16 times, with leases of 3 s and a new gateway each time.

| The heal, after the expiry | Trials | The lease was live again after | The gateway logged the expiry |
| --- | --- | --- | --- |
| 10 ms | 9 | 0.14 to 0.19 s | In 7 |
| 10 ms | 3 | 3.39 to 3.48 s | In all |
| 1 s | 4 | 3.35 to 3.49 s | In all |

So it happens also when the gateway sees the expiry. A gateway that is cut off goes on signing renewals that cite the clock of its last view. That is up to a quarter lease above the last certified renewal.
If such a request arrives within that quarter of the expiry, it is a valid renewal, and the gateway finds its lease live.

| Option | Assessment; the last is the product |
| --- | --- |
| Refuse a renewal of an expired lease | Validity may not depend on the table |
| Stop renewing until the hold-down ends | The lease expires again within a quarter lease, so the traffic moves four times instead of twice |
| **Go on renewing** | An expiry that the gateway has seen still doubles the next hold-down. The manual says so, and a test pins it. |

## The failover of 5 s

In that trial a node showed the expiry after 2.3 s, and the kernel moved after 7.4 s. `strace -e inject` now delayed one of the relay's syncs by 5 s: the kernel moved 5.16 s after the node showed the expiry.
When the delay was cancelled after 0.5 s, it moved 0.1 s later. So one slow sync gives exactly that trial, whose disk was shared with builds. That remains an inference, since the trial recorded nothing at the relay.
It has not recurred in 24 later failovers.

The kernel could follow a view before its sync. After a crash, a relay without an upstream would then take the kernel back to its stored view, which E1 forbids. Probes do not wait for the disk.

## Two sites

`scripts/benchmark-origins --trials 10` at `d2135b20`, without link-time optimization, on 32 vCPUs with a load average of 67 and 0.0% steal. It kept every limit.

| Event | Trials | Since | ms |
| --- | --- | --- | --- |
| A drain or an undrain, of the origin or its next hop | 40 | The command's start | 381 to 664 |
| The primary is killed | 10 | The lease's end at a node | 10 to 115 |
| Its region is cut off | 2 | The same | 10, 33 |
| Its link fails, with a probe | 10 | The failure | 803 to 912 |
| It restarts; the cut heals; the link returns | 10; 2; 10 | The event | 6,341 to 6,788; 3,420 and 6,455; 980 to 1,083 |

## Peak without origins

`curlew-harness matrix healthy` on 16 nodes and 32 AMD EPYC vCPUs without IFMA: four alternating pairs on new seeds, at 0.05 to 0.27% steal. No update failed.

| Code | p50 ms | p99 ms | Median p99 | Cores of all nodes | MiB per node |
| --- | --- | --- | --- | --- | --- |
| `7fc40501`, before origins | 277; 269; 261; 242 | 339; 305; 309; 307 | 308 | 16.6 to 17.1 | 215 to 216 |
| `ae77c23b`, with them | 258; 266; 271; 246 | 302; 309; 320; 314 | 311 | 16.7 to 17.2 | 215 to 216 |
