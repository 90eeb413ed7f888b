# A log of encoded deltas

**Problem.** At full size, `readers` took 0.31 cores for 334 subscribers. Under Bulk a quarter of the subscribers fell over 2 s behind and stayed there ([1160](1160-where-the-time-goes.md)).
The same report has 5% behind at Peak. It also shows that the rewrite was still committing at the end of the run, so "12 s after its end" was a misreading.

## Why subscribers stayed behind

A subscriber that had missed one release got a merge of its own from the requests since its height ([035](035-delta-fan-out.md)). That suits one slow link, but a server without processor time makes all its subscribers miss releases.
It then had more work, and every large merge waited for one lock, as did subscribers whose merge already existed. The history also held requests, of which 32 MiB are about 5 s at Peak, not the documented minute.

| Option | Assessment; only the last was built |
| --- | --- |
| Wait with a release until the previous one is sent | It helps only while the server is the cause. One busy host of subscribers still causes merges. |
| Never merge | A link that is too slow for each view's certificate, or for a few flapping prefixes, would never catch up. |
| Merge aligned blocks of 8, 64 and 512 releases | The work is bounded, but by three times the update rate, and a subscriber waits for it. |
| **Replay the encoded releases, and merge within a tenth of one thread** | Falling behind costs the server nothing but the bytes. Nobody waits for another subscriber's merge. |

A release keeps its requests only until its first subscriber encodes it. At 13 bytes per update, the limit of 60 s then applies at Peak. A node without subscribers encodes nothing.

## The cost of a send

The log holds finished gRPC frames, so tonic's encoder, its buffer per subscriber and the separate bound on a subscription's backlog are gone. HTTP/2 holds at most 96 KB of shared frames for a stalled subscriber.

`edge_benchmark fan-out --subscribers 334`, three alternating runs at a load average of 50 to 80 and 0.4% steal:

| Case | Before | After |
| --- | --- | --- |
| 10 views/s, each of them released: cores | 0.22, 0.23, 0.27 | 0.19, 0.20, 0.20 |
| Memory per subscriber | 83 to 84 KiB | 47 to 49 KiB |
| 30 views/s on 8 busy cores: cores | 0.25, 0.26, 0.51 | 0.23 in each run |
| 120,000 updates/s on 4 busy cores: p50 | 68, 3,010, 3,539 ms | 93, 100, 141 ms |
| The same: p99 | 150, 5,625, 8,917 ms | 226, 468, 3,206 ms |
| The same: merges | 2, 28, 40 | 0, 0, 1 |

**Wrong guess:** that encoding and copies were a large part. The first row gained a seventh. What remains is 37% kernel, of which a third is the loopback receiver, 7% AES-GCM, 4% copies, and cache misses spread over hyper, h2, rustls and tokio,
with no function above 1.3%. A plain TLS stream beside gRPC could at best halve the cost, for a second protocol and a second connection per relay. I did not build it.

## The pacer

So the cores follow the number of releases, and the pacer decides. I first doubled its factor on the subscribers' wake-up delay, within the old limit of 83 ms for 334 subscribers. At full size, on saturated hosts, `readers` still took 0.25 cores.

A higher limit needed another signal. The wake-up delay also grows with the bytes of a release, so 1,000 subscribers of large routes would have sat at the limit on an idle machine.
The pacer now reads how long its threads wait in a run queue for each second that they run, and multiplies 40 µs per subscriber by 1 + 8 times its square, up to 1 ms and 300 ms.

| 30 views/s on 8 cores, at a load average of 130; two runs each | Cores | Bytes per update | p50; p99 |
| --- | --- | --- | --- |
| Wake-up delay | 0.20, 0.23 | 11.3 | 71 to 73; 143 to 147 ms |
| Run-queue wait | 0.12, 0.13 | 9.5 to 9.8 | 217 to 221; 399 to 424 ms |

On a saturated node, relays thus get a view 150 ms later, and the commits get the processor time. A lower priority instead would also starve the reads that commands make before they write.

**Wrong guess:** that the run-queue wait is small on an idle machine. On 32 idle cores, three alternating runs with 334 subscribers gave a p50 of 69 to 74 ms and 0.14 to 0.19 cores, against 12.7 to 16.4 ms and 0.49 to 0.56 cores before this entry.
The interval implies that the threads waited as long as they ran. Probably a send over loopback wakes its receiver on the same core, which preempts the low-priority sender. With 1,000 subscribers of large routes the p99 stayed at 163 to 183 ms.

The interval is now also at most six times the mean time from a release until a waiting subscriber runs. In single runs on a shared machine, that gave a p50 of 31 ms at a load average of 20, and still 0.11 cores on saturated cores.
On 32 idle cores without steal, three alternating runs gave a p50 of 11.5 to 12.2 ms and a p99 of 22 to 24 ms with 0.61 cores, against 62 to 68 and 132 to 142 ms without that bound.
