# The final figures of commands and clients

Release 0.4.0 (`a757eb7`) and `1c6e7748` ran alternately on 32 AMD EPYC vCPUs without AVX-512, with 16 nodes and new random changes. The steal time was 0, 1.3 and 0.3% for the first, and 1.1, 8.1 and 0.6% for the second.
`large-writes` ran without its import into a full table and its short stream, and `route-add` ran while the BGP import prepared its input.

| Operation | 0.4.0 | Final | Aim |
| --- | --- | --- | --- |
| `route add`, median ms | 438; 442; 452 | 248; 246; 245 | 250, met |
| Import of 2 million, s | 8.92; 9.22; 8.83 | 5.44; 5.51; 5.64 | 3 |
| Its MiB | 785; 786; 785 | 232; 233; 229 | 256, met |
| 250,000 reroutes, s | 3.18; 3.09; 3.06 | 2.01; 2.02; 2.14 | 1 |
| Shuffled stream of 2 million, s | 8.14; 8.41; 7.98 | 7.19; 8.05; 6.97 | 6.7 |
| Its MiB | 446; 371; 412 | **643; 620; 716** | |
| BGP import of 2 million on 4 nodes, s | 18.44; 20.04; 22.41 | 11.40; 10.61; 10.64 | 10 |
| A client's µs per request, with shared; own streams. One run. | Has no such benchmark | 70; 189 | 60 |
| Restart with 20 million prefixes and a full log, s | 20.6; 24.1; 23.7 | 8.1; 8.1; 7.6 | 7 |

The last row is of `4001e764` on another EPYC machine, with a load average of 2 to 22 and at most 1.3% steal. On the first machine, the same storage code took 6.4 s in one run, so that aim is met only there.

**The stream's memory has grown by half.** Its window is twice that of 0.4.0, and its results wait for the slowest of several streams. We did not measure which of them is the cause.

## What stands in the way

| Miss | Profile | Attempts | Limit |
| --- | --- | --- | --- |
| Import of 2 million routes | The command's main thread has 46% of its processor time, half of that for ranks. No thread is busy for the whole submission. | Entries 1162, 1243, 1461 | Nothing is sent before the whole file is checked, which takes over 1 s. A window of 256,000 updates then allows 640,000 per second at 400 ms, and a larger one exceeds the aim for memory. |
| 250,000 reroutes | Parsing 0.2 s, the table's download 0.7, submission 1.0 to 1.4 | Entries 1243, 1461 | A stream of the same changes needs no download, and took 2.0 s on 16 nodes against the import's 2.15. So the download is not the main cost: new connections and idle links between nodes take several round trips to reach their rate. |
| A shuffled stream, on 16 nodes | Proofs 30%, the main loop 26%, parsing 15%. The main loop is busy for under half of the time. | Entries 1162, 1461 | Scattered prefixes share few nodes of a proof, and 16 nodes share the machine. On 4 nodes, entry 1162 had 330,000 per second. |
| Restart, on the slower machine | The snapshot takes 1.5 to 1.9 s, and the log the rest | Entry 1063 | One thread merges the sorted runs, and one builds the table |
| BGP import | Entry 1630 | Entry 1630 | The task that owns the claims |
| A client's processor time | Entries 1241, 1462 | Entries 481, 1241, 1462 | With its own streams, the kernel alone takes 63 to 75 µs, where the aim is 60 |

`route add` is three round trips of 75 ms to the sixth nearest node. Of the rest, about 5 ms parse a cluster file of 1,000 operators: with 10 operators, the median of 15 commands fell from 245 ms to 240.
A cache of the parsed file would be another stored format, and was not built.
