# One command per performance table

**Problem.** The performance page came from commands typed one at a time, and several targets had no measurement: idle CPU, reads, and the highest rate. Time on the
32-core machine is short, and each replay spends longer on keys, start-up, table load and warm-up than on a 15 s trace.

**Steps on one cluster.** A load curve or a bisection with a new cluster per rate repeats that set-up for every point. So `generate` takes several rates, and the report's
intervals separate them. We expected a step to say the same as a run of its own. It does not:

| 16 nodes, requests of 1,000, 8 relays, 32 vCPUs | p99 ms | Refused updates |
| --- | --- | --- |
| 300,000/s as a 6 s step | 466 | 0 |
| 300,000/s alone for 12 s | 480 | 0 |
| 400,000/s as a 6 s step | 759 | 0 |
| 400,000/s alone for 12 s | 2,048 | 428,000 |

Just above capacity a queue grows slowly, and a short step ends before it shows. The steps alone would have reported the target of 400,000 as met. They therefore
only choose the candidates, and the result is the first that passes alone.

**Rates per core.** Reads divide by the CPU time of the whole node process, not of its reader threads, and lookups by the thread's CPU time. That does not make them
independent of other load: on the 8-core machine at load averages near 100, the same single-lookup loop gave 5.0 million/s on 20,000 prefixes and 1.6 million/s on 50,000.

**Language.** The script is Python with its standard library, and calls `scripts/scenario`, so there is one way to run a replay. The plot uses the `plotters` crate
inside the harness, so a machine needs only the two binaries.
