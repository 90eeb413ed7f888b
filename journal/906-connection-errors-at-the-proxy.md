# Connection errors at the proxy (F25), and runs at `90eeb3d`

**Found by** the matrix (entries 262 and 485), and unexplained until `quorum` ended with "Too many open files".

**Cause.** The host allows 20,000 descriptors, and the proxy needs two per connection. The runs with thousands of errors after an outage ended with about 9,900 open connections.
Without a quorum a client tries every node, so 1,000 clients need up to 16,000. We could not raise the limit. With 500 clients there were no errors. So the figures of
entries 555, 900 and 901 for 1,000 clients include a limit of the testbed. The manual now states the need.

That limit is not why the peak fails. Single runs on 32 vCPUs with 300,000 prefixes, none with a failed update or a violation:

| Scenario | Nodes; updates/s; clients | Seed | Window ms | Steal |
| --- | --- | --- | --- | --- |
| `healthy` | 16; 20,000; 500 and one per region | 732 | 466 | 8% |
| `kill-all` | The same | 732 | **6,267** | 4% |
| `partition-half` | The same | 732 | **6,701** | 6% |
| `epoch` | The same | 732 | 1,898 | 0.1% |
| `kill-all` | 16; 4,000; 1,000 | 733, 734 | 1,489; 1,413 | 0.1% |
| `epoch` | The same | 733, 734 | 1,523; 1,528 | 0.1% |
| `mixed` | 120; 2,000 in requests of 100; one per region | 731 | **4,518**, with two faulty proposers | 11% |
| `cut-region` | The same | 731 | 918 | 13% |
| `kill-all` | The same | 731 | 674 | 0.1% |

The first attempt at the last row ended with a full disk on the host. At Peak, clients hedge 57,000 to 69,000 requests per second after an outage.

At `d8a70bb`, the groups `crashes`, `attacks`, `recovery` and `maintenance` ran at 2,000 requests/s with 1,000 clients, two at a time on 24 cores, with seed 721.
Of 46 runs none had a violation. `quorum` ended at the descriptor limit. Ten had windows of 2.3 to 3.7 s: `connect-storm`, `cut-busiest-region`, `collude`, `epoch`, four partitions and both restarts of all nodes.
