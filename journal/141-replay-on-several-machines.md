# Replay on several machines

**Problem.** One signature per update costs about one core per node (16.3 cores for 16 nodes), so 120 nodes do not fit in 32 cores. `replay` could not ask what
they do on their own machines: it owned the processes, applied the faults, read `/proc`, and kept one history in memory. The machines that we can get share no
disk, have clocks that differ by tens of milliseconds, and take their faults from outside. The options below were reasoned about; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Coordination | A controller with an agent per machine: a second distributed system, which the cut under test would also cut | Independent commands that share a directory, a workload and a start time, and each write a file |
| Where clients run | On every node's machine. That was the first design, until we saw that a power loss would destroy the very receipts that it should test. | On other machines, one process per set of regions |
| CPU and memory | A sampler beside the nodes, which dies with them | Each node reports its own totals in its status. A local replay still reads `/proc`, which also works for a stalled node. |
| Fault times | A schedule with a margin. If a fault came later than the margin, a correct receipt would count as a violation of P4, and the run would be lost. | Clients record replies with times. The merge gets the real times afterward, and can be repeated. |
| Retries | Always for 10 s: an outage of all nodes would keep 200,000 requests retrying | Only while the region has had a receipt in the last 4 s. Giving up while a quorum was reachable still counts as failed. |

Commit latency needs no common clock, since one process submits a request and verifies its receipt. P1 to P3 compare heights, not times.

**A changed fault test.** The local replay used to classify each reply as it arrived. It now uses the same code as the merge, after the trace. A second model compared
the two versions and found the new one as strict. The only difference: a view whose votes may precede the trace always counts as the side's last view. It did not
read the merge.

**What the test found.** The test kills and restarts four loopback hosts under load. Then it starts all nodes from their first disks, and expects the merge to fail.
At first `save-table` timed out instead: it reused a client's height file, and that client rightly refused the lower views. A cluster that had lost everything would have
looked merely unreachable. With a new client the merge reports all 2,000 prefixes as violations.

**Size.** On 8 loopback hosts with one update per request, recordings of 902 and 3,143 requests had 102 and 197 kB: 43 bytes for each further request. The load
and the final table take 11 bytes per prefix each. Signatures and proofs are not stored, since the client has verified them.
