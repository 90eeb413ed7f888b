# 261: What Peak load on real processes found

The simulator passed long before real processes did. All figures are single runs of 16 nodes on 32 shared vCPUs, with development builds at optimization level 2
and 200,000 to 500,000 prefixes. Hosts differed between rows.

| Symptom | Cause | Change | After |
| --- | --- | --- | --- |
| 204,727 updates failed without any fault | Each poll looked up every undecided request in the table, so a backlog slowed the thread that had to clear it | Track requests by the height that proposed them | p50 399 ms, p99 770 ms, 18.6 cores; the release had 338, 508 and 16.8 on that host |
| Slower than the release | Votes, fsyncs and small verification jobs competed with requests | A tick that follows the host's load, batches of 16 KiB, a sampled check for decided requests | 262 and 335 ms, 15.2 cores |
| p99 over 6.7 s with 1,000 clients | After one stall every client connected to every node, with P-384 signatures and key exchange | P-256 credentials, no P-384 key exchange, a limit on streams | 245 and 275 ms; 852 ms with the proposer killed |
| 2,126 ms with four links cut | Both random forwarders were often behind the same cut | One forwarder that has delivered, and one random | 826 ms |
| 120 nodes, requests of 100: 613 and 1,194 ms | Every late request was announced, although the chain held it | Announce one of them | 258 and 300 ms |

**A wrong fix.** The first limit was 8 streams. Probes rotate through 8 regions, so clients reconnected about once per second without end. A virtual-time test caught it
as a p99 of 760 ms. The limit is now the number of regions plus two.

**The host is a limit.** Nodes, proxy and clients together saturate it at about 29,000 requests/s. A 6 s partition leaves 120,000 requests at the clients, and
they drain at under 10,000 per second: the first commit came 851 ms after the heal, but p99 stayed at seconds. `collude` failed 23,184 updates there, with 9 term changes.
