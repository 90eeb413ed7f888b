# Delivery confirmation

**Problem.** A certificate says nothing about traffic. An operator could not tell whether 40,000 relays had a discard route, or which of them lacked it. The options were reasoned about; only the chosen ones were built (`34643e7`).

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where reports live | In the table: 80,000 writes/s, four times the peak load. Gossip between nodes: each pays for the whole fleet all the time. | In the memory of the relay's upstream. A command asks all nodes. |
| When a relay reports | At each view: a call costs about as much as sending the view, so it would double the cost of a subscriber. | Every 500 ms, which is a mean of 250 ms in a wait |
| Transport | A service of its own: the server moves such a connection to the writers' thread. | Calls of `Views`, on the subscription's connection |
| Encoding | Repeated protobuf messages: 2 bytes decode to 170, so a faulty node's reply would take over 1 GB. | Borsh, validated one report at a time |
| Polling | A stream with state for each waiting command | A sequence number. It also selects what a relay passes upstream. |
| Signatures | They would stop a faulty node from confirming falsely. But relays often share a credential, and a node could still invent or hide relays. | None. The manual says what can be falsified. |

**The first design confirmed too much.** With reports only at the upstream, a region that is cut off takes its 5,000 relays out of the list, and the wait for "all" succeeds exactly when it must not.
Failing whenever a node is unreachable would make one dead node block every wait. So each relay also registers with two nodes of other regions, and a wait needs a quorum's lists.
The witnesses follow from the relay's name. Random ones would spread every relay over all nodes within the hour of retention.

**Names are not unique.** The default is the host name, and two relays may share a host. Merging them would hide a laggard, and an id in the data directory would leave a ghost after each reinstall.
A report has a random process id and its uptime. A process replaces another of its name only if it started after that one's last report.

`edge_benchmark fleet`, 40,000 relays that report to four servers over loopback, at a load average of 150, three rounds: a list takes 257 to 586 ms, and a confirmation 683 to 908 ms after the install.
Wide-area handshakes add three round trips to the first, and overlap the second.

**A deadlock reached the main branch.** The reporter held a borrow of the follower's status, as a temporary of a struct expression, while building the report borrowed it again. A writer between the two blocked both.
One test of 152 hung once.
