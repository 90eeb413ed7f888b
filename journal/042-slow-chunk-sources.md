# Sources that are slow on purpose

**Nodes.** With 39 of 120 nodes acknowledging and never answering, a rejoin took 31.5 s (journal 025), blamed on relays discovering each remote liar. A trace showed that the
five liars inside the region cost more: 4.5 s each, after which a reader skipped them for only 2 s. Changes tried:

- A: an overdue peer becomes the last choice for every type of query.
- B: a member that acknowledged and did not answer is skipped for a multiple of the timeout.
- C: a relay stays with sources that have answered.
- D: the shortest answer timeout is 0.7 s instead of 1.5 s.
- E: an owner gets one answer timeout instead of three for deltas and plans.

`rejoin 250000 1 pending`, in simulated time. Jobs take their measured time on a loaded machine, so one seed gave both 20.0 s and 43.9 s: single runs show little.

| Changes | Seconds | Tables |
| --- | --- | --- |
| None, four seeds | 24.6, 22.5, 39.8, 43.8 | 1.9 to 3.2 |
| A, B (10 times), C, D alone, one run each | 41.4, 44.8, 37.9, 25.6 | 2.5, 3.6, 2.6, 2.8 |
| A, B (10 times), C, D, one run | 15.7 | 2.0 |
| A, B (40 times), C, four seeds | 19.8, 16.1, 20.8, 18.8 | 1.6 to 1.9 |
| The same with E | 11.2, 16.8, 15.5, 17.0 | 1.6 to 3.2 |
| **A, B (40 times), C for 30 s after an overdue reply** | 18.3, 18.8, 17.5, 18.1 | 1.4 to 1.6 |

No change helps clearly alone. D and E buy time with duplicates, and D would probably hedge honest answers during QUIC's slow start, which the simulation lacks. With silent
liars the chosen version takes 9.4 to 10.4 s. Each reader still waits for each faulty member once. A probe of all members would find these liars at once, but
not one that answers probes.

The last three rows also acknowledge small deltas between regions. Without that, a delta that took over 500 ms was requested 12 times.

**Relays.** A source could take 10 s for each chunk. Fetching from two sources would double the load on nodes, and a byte rate can be padded. A source must now deliver 300,000
records, or the rest, every 3 s, which bounds a 2 million prefix load from one source at about 21 s. Otherwise the relay moves on with its verified chunks. The 3 s double at each
move, so a slow link still finishes. Tested with a source that takes 8 s per chunk; not benchmarked.
