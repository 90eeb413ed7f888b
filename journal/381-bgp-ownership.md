# Which routes a gateway may withdraw

After a lost session or a restart the gateway must withdraw its peer's routes and no others, and export must not echo them. An entry names only its operator.

| Option | Fault |
| --- | --- |
| Everything in the operator's scopes, like `import --replace` | Withdraws other operators' routes |
| Entries with the gateway's `operator_id` | Two gateways with one key erase each other, and `route add` with that key is erased too |
| A set of prefixes in memory | A prefix that the router withdraws while the gateway is down stays forever |
| A log of prefix and route, written before each request (chosen) | One more fsync for each group of requests, and state that can be lost |

A withdrawal takes the lowest version above the entry that was read, so it loses to a concurrent route even from a stale view.

The importer compares states instead of queueing changes, so restart, partition and backpressure are one code path. It does not rewrite a route that someone
has replaced, since two gateways for one prefix would then oscillate. It uses the `Pipeline` of `route import`, not `BatchWriter`, which has no window and
records no undecided request.

## Measured

Debug build, 16 nodes, BIRD 2.0.12 to FRR 8.4.4, 1,062,046 prefixes, on 8 cores that other builds kept at a load average of 27 to 53. The times say little.

| Step | Result |
| --- | --- |
| Full table | Equal by prefix and next hop after 83 s. A second run reached 559,000 prefixes in 140 s and was stopped. |
| One announcement, one withdrawal, three times each | 0.28 to 0.29 s, 0.41 to 0.49 s |
| SIGKILL of both gateways, with one change | FRR kept every route. Equal after 8 s, with one update submitted. |
| Reset of both sessions, with one change | Equal after 11 s, with one update submitted |
| Region cut of 15 s, with one change | Equal 2.7 s after the heal |
| Resident memory and CPU time | Importer 416 MB and 23 s, exporter 150 MB and 4 s |

With 5,311 prefixes BIRD's last End-of-RIB came 3 s after the session opened, in two of three sessions.
