# Subscribers and commit latency

**Problem.** At full size, three nodes share 8 cores, and each serves 334 subscribers. With them the commit p99 at Peak was 346 ms, and about 300 without ([1167](1167-the-long-run-at-full-size.md)).
Every view woke a machine's twelve `readers` threads, which have the nice value of `verify`, `api` and `admission`. The switches and scripts are in `59ddb10f`.

## At full size

One run each, at a median steal of 0.7 to 2%. These hosts were calmer than those of entry 1167. Without subscribers they gave 298 to 300 ms.

| Variant | Commit p99; that of the median second, ms | `readers`, cores | Threads per node that wait for a core, on the proposer's machine |
| --- | --- | --- | --- |
| Every view, four threads | 319; 315 | 0.40 | 3.1 |
| One thread. A client machine had 40% steal. | 362; 319 | 0.37 | |
| Subscribers are woken in groups over 10 ms | 322; 315 | 0.43 | 3.2 |
| **20 releases/s, each at a view's arrival** | 305; 302 | 0.28 | 1.6 |

**Wrong guess:** that the burst matters, and not the total. Neither way to flatten it gained anything at Peak.

**Under Bulk, the thread count matters.** All five runs with four threads per node lost a term, and the other regions' windows were 1,300 to 1,900 ms. Two runs with one thread kept their term, with windows of 410 to 645 ms.
In the first, `readers` took the same 0.54 cores, and the subscribers' p99 rose from 225 to 420 ms. One run with four threads at the lowest nice value and 20 releases/s also kept its term, with windows of 470 to 762 ms and 304 ms for the subscribers.

## Priorities

Four nodes with a tick of 25 ms, 12,000 requests/s and 1,336 subscribers in the idle class, on 9 cores of an otherwise idle AMD EPYC, at most 0.7% steal. Ranges are of three seeds.
The p99 differed by under 4 ms within each seed, so this set-up resolves only the costs. A wait is the time in the run queue for each time that a thread ran.

| Variant | `readers`, cores | Their context switches/s | Wait of `verify`; `readers`, µs |
| --- | --- | --- | --- |
| No subscribers | 0.01 | 112 to 116 | 158 to 174; 99 to 109 |
| Every view, four threads | 0.47 to 0.52 | 1,679 to 1,758 | 287 to 313; 183 to 201 |
| `SCHED_IDLE` | 0.43 to 0.47 | 1,445 to 1,473 | 264 to 315; 447 to 599 |
| `SCHED_BATCH`, nice 9 instead of 5, and slices of 10 ms | 0.48 to 0.52 | 1,554 to 1,612 | 290 to 303; 261 to 269 |
| Woken in groups | 0.52 to 0.55 | 2,351 to 2,480 | 254 to 292; 150 to 165 |
| **One thread** | 0.42 to 0.46 | 686 to 734 | 303 to 315; 86 to 102 |
| **20 releases/s** | 0.29 to 0.34 | 1,428 to 1,543 | 212 to 261; 142 to 164 |
| The same with the settings of the fourth row | 0.25 to 0.30 | 1,098 to 1,210 | 193 to 248; 222 to 256 |

No priority shortened the wait of `verify` beyond the noise. On saturated cores, a thread of `SCHED_IDLE` waited 49 ms for each turn, and `readers` got 0.02 cores.
That is also dangerous: a reader that drops the last reference to a table takes the locks of its version tree and of the pool, which the protocol thread needs.

## Decision

A node's share of its host is the processors divided by the nodes with one IP address. Its reader threads are half of that share, and each send is charged 400 µs of it, which is 13 times its cost.
A node that has 8 cores to itself thus keeps four threads, and releases every view. A fixed interval of 50 ms would have slowed that one too.
Fewer threads cost transfers: in single runs of `matrix transfers` on 32 cores without steal, 334 of them took 5 s with the two threads of 8 nodes, and 9 s with the one of 16. Eight threads took 4 to 5 s, and the target is 15.

A release used to leave as soon as the token bucket allowed, with a view that had already waited. It now waits for the next view. `edge_benchmark fan-out --subscribers 334` on 32 idle cores, two runs each:

| Views/s; most releases/s | Release | p50; p99 over all views, ms | Cores |
| --- | --- | --- | --- |
| 40; 20 | At once | 31 to 32; 58 to 59 | 0.24 to 0.26 |
| | **With the next view** | 26; 38 | 0.26 |
| 40; 75 | **With the next view** | 5.0 to 5.1; 11 | 0.41 to 0.42 |
| 100; 75 | **With the next view** | 5.5 to 5.7; 19 to 20 | 0.71 |

**So nodes that share 8 cores by three miss the subscribers' target of 15 ms at p50,** since every second view waits for a tick. We chose the commit latency.
The phase table hid that: it showed 7 and 23 ms, because it measured only the released views. It now counts a skipped view until the next delivery. The figures of entries 1160 and 1480 have the same error.

The cost of a send stays at 30 µs. Entries 1300 and 1480 found no function above 3% in it.
