# Rate limits across restarts

**Problem.** With a limit of 10 updates/s, an operator committed two requests of 2,000 updates within seconds, with a rolling restart between them. Balances lived only in memory.
Reading the code showed three more ways to lose them: a new epoch builds a new replica, a lost disk has nothing, and a node that catches up by a delta never sees the requests.

| Option | Objection |
| --- | --- |
| Start every bucket empty | Removes one second of burst, not a deficit of 200 s. |
| Refuse requests above the burst | Breaks large atomic requests, and validity must not depend on rates. |
| Replay the log's adoptions | A checkpoint drops them. |
| Charge a catch-up delta by its entries' operators | A delta has no times, and hides repeated writes of one prefix. |
| Keep balances in the table | Subtraction is not a join, and the table's format is signed. |
| Only log them | Misses lost disks and catch-up. |
| Only learn them from peers | Misses a restart of all nodes, and every epoch change. |

**Chosen.** The last two together, for balances below the proposer's credit only. An operator that merely runs at its limit stays above that, so a steady load adds no record and no heartbeat bytes.
The price is that a restart can renew the two seconds of burst.

Two faults of the first design were found on paper:

- A peer's report can include a request that the receiver has yet to adopt, which would then be charged twice. A report waits for its height.
- If a report counts from its arrival, each exchange extends the deficit by the link's delay, and nodes feed that back to each other. Wall-clock deadlines avoid that, but a node whose clock is an hour slow
  would block the operator for an hour. Reports travel only in answers to probes, and count from the time the probe was sent.

The simulator tests check both directions: every node refuses 5 s before the balance is due to return to zero, and commits 1 s after.
