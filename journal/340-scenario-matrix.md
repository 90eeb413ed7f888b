# Scenarios as one matrix

**Problem.** Fault results came from two shell scripts, with one client per region and one p99 per run. A region's 2 s stall could vanish in the other regions' requests,
and 1,000 operators failing over at once were never tested. Targets were compared by hand.

| Question | Choice | Rejected |
| --- | --- | --- |
| Which windows? | The report has fixed 10 s windows. The matrix takes the worst of those that start at any second. | Fixed ones only: a boundary halves a stall's share of each window. A unit test has such a case. |
| Which requests does P5 cover? | Those whose client had a quorum until the reply, or for 2 s | Those with a quorum until the reply: a later partition would excuse a request that was already late |
| What is three times the capacity? | A ramp under the same limit measures it first | A fixed rate, which is no overload on a larger machine |
| Two faulty proposers in a row | Poll the term every 4 ms, and pause the successor | Predicting the successor, which the term certificate is designed to prevent |
| A trace with an operator in several regions | A client per pair for the first 1,000 pairs | 8,000 clients exceed 20,000 descriptors. Moving an operator to its first region would change what a partition hits. |
| Set-up time | A new testnet for each run. One workload per seed; the proposer's stability is timed during the load; 64 load requests in flight instead of 32, which allowed only 256,000 updates/s at 250 ms. | Copying loaded disks needs a restart of all nodes, which changes the term and the proposer's region. Reusing a running cluster carries over backoff and evidence. Neither was built, and the saving has not been timed. |

**Descriptors.** A proxied connection took three descriptors of the harness process, so 1,000 clients with five connections and a height file each needed 16,000 of 20,000. The proxy
now has its own process. The first two runs with a client per operator, on a starved machine, still had 7,515 and 5,702 connection errors. By the code, a connection that a client has
abandoned stayed open until the stalled node closed it, so the proxy now drops it after 1 s.

**Cost.** The TCP proxy made three reads and two 16 KiB allocations per message, and now makes one read. Its threads divide the nodes instead of the regions, since one region has 43% of
the traffic. The history thread polls, so a receipt no longer wakes it. These changes come from counting system calls, and their gains are not measured: the only profile was of a collapsed
run at a load average of 85. There the clients' runtime had 15,111 samples, the proxy 2,720 and the history 373.

**A vacuous row.** `collude` had an operator's key only in the simulator, so its process sent only boot requests. Testnets with attacks now have one more operator for it.
