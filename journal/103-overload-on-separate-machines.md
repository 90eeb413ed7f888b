# Overload on separate machines

**Question** (009, 141): what does one signature per update cost at 120 nodes, with a region cut and a power loss? It needs about 95 cores.
We used 24 machines of 8 cores for the nodes, and 8 of 4 cores for the clients. Their network supplied the delays, through tunnels that use the machines' own cores. Commit `88e4d36`,
2 million prefixes, 20,000 updates/s from 1,000 operators, one run of 70 s.

| Interval | p50 ms | p99 ms | Failed | Unavailable |
| --- | --- | --- | --- | --- |
| Healthy, 26 s, 0.77 core per node | 353 | 579 | 0 | 149, sent just before the cut |
| One region cut, 10 s | 379 | 3,598 | 0 | 13,266 |
| Healed, 12 s; the region was current after 9 s | 435 | 2,535 | 0 | 3,888 |
| Power loss on all 120 nodes, restart 2 s later, 22 s | | | **171,714** | 118,879 |

No promise from P1 to P4 was violated: the final table held every checked update of 1,089,409 with a receipt. The longest commit gap was 6.7 s.

**It found two feedback loops that one machine had hidden.**

1. After the power loss, clients' retries overloaded the cluster. Escalations became overdue, and the term changed 7 times in 12 s.
2. Loading the table changed the term 15 times in 23 s, and honest nodes banned each other 9 times.

Timeouts grew only with a node's own timer lateness, and these nodes' timers were punctual. By arithmetic, each new term then sent about 2 MB of uncertified requests to 24 aggregators and
three times to each node, and drew a 1 MiB nack from every node. We did not measure the traffic.

| Change | Reason |
| --- | --- |
| Uncertified bytes above 384 KiB extend the timeouts, and count as load | A faulty proposer cannot fake them, since only operators can sign requests |
| A loaded node escalates a sample by size | The quota admitted one request of any size: 6 MB to all peers, from each ingress |
| One aggregator per region under load; a first nack of 64 KiB | Less to send in a new term |

Together they took a burst of 250,000 updates on one machine from 8.0 to 5.2 s, and its run from 865 to 508 MB, with no ban. **They have not been run on separate machines.**
The healthy p99 misses its target of 300 ms, and the CPU its 0.5 core. Requests of 100 have not been run there either. Entries 104 and 105 continue this.

## Ten times the load

The first run at 3 million updates/s reported 1.8 million failures. They were the harness's: its parser offered 1.26 million rows per second, and fell 11 s behind. So the earlier figure of
2 million was probably never offered either. With the trace parsed in advance, nothing failed, but 9 of a quiet operator's 28 requests were refused.
The admission limit follows the throughput, and can fall below half of what is queued; a simulator test showed that this locks a quiet operator out. Other operators now count only up to its own share.
**That was not the cause here:** the next run refused 9 of 28 again.
A third run logged each refusal, 5 of 28. In every case the operator already had a request at that node, whose 16 to 25 requests were shared by 11 operators. So it was getting its share.
