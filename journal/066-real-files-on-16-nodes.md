# Real routing files on 16 nodes

**Question.** Does a real table survive the whole path: file, certified table, export, edge relay?

**Method.** A fresh 16-node testnet per file, just after the first working cluster (5537092), dev profile. Every exported row (prefix, next hop, metric) was
compared with a replay of `bgpdump -m` for the file's largest peer, or with the prefix list itself. An empty edge relay then answered 300 random addresses,
which were compared with a longest match computed in Python. Other work held the 8-core machine at load average 79 to 89 and the nodes run at nice 10, so the
times describe starvation, not speed.

| File | Live routes | Export | Edge lookups | Import | Term at the end | UDP between regions |
| --- | --- | --- | --- | --- | --- | --- |
| `ris.rrc06.updates.1427846400.gz` | 405 | equal | 300 right | 0.3 s | 2 | 1.7 MB |
| `updates.20160811.1600.gz` | 903 | equal | 300 right | 0.4 s | 3 | 1.9 MB |
| `routeviews.route-views.jinx.updates.1427846400.bz2` | 5,983 | equal | 300 right | 0.6 s | 3 | 2.5 MB |
| `ris.rrc06.ribs.1427846400.gz` | 536,844 | equal | 300 right | 98 s | 57 | 1,104 MB |
| `prefixes.txt.gz` with `--next-hop` | 1,062,046 | equal | 300 right | 159 s | 76 | 1,630 MB |

The largest table was exported in 2.8 s and loaded by the relay in 1.2 s.

**Finding.** Starvation cost no right answer, but it multiplied the work. The 536,844 routes, imported again on code about ten minutes newer at load average
45 to 56, took 35 s, 12 more terms and 303 MB. Both the load and the code differ, so neither gain is known by itself. A healthy import needs no term change.

The proxy's own lateness at p99 was 7 to 15 ms in these runs, against 0.5 ms on a quiet machine, with no overload drop. Its counters do expose a run that
is useless for timing.
