# Review of catch-up, followers, kernel routes and the handover

Read from the code, for the changes since c0daced. I found no path to a wrong table, an uncertified route, lost data or a panic. All runs were on a shared 8-core machine at load average 4 to 25.

## Fixed

| Finding | Evidence without the fix | Fix |
| --- | --- | --- |
| Faulty members spend a lagging member's allowance through its relay. | With three flooders, 100,000 prefixes took 27 simulated seconds. With the fix, 5. | After a download that most sources refused, each other member may start one download at a time, for 30 s. |
| The mesh discards a chunk after 5 s, each time. | 600 kB at one datagram per 20 ms did not arrive in 60 s. | The oldest bulk message is kept for 120 s. A peer that stops reading could already hold one message. |
| A follower gives each of 32 parallel chunks 10 s. That failure precedes the progress timeout, which then stops doubling. | Reading | Only the progress timeout applies. |
| A starting table chunk has 5 s. | Reading | The timeout doubles, up to 60 s, once f + 1 attempts have timed out. |
| A canceled starting table call releases the build lock while its job runs. | Reading; no test | The job holds the lock. |
| Table 254 with metric 2030 and table 511 with metric 2029 select the same nexthop ids. Each relay's audit would delete the other's groups and routes. | Both relays started. | The second is refused. A *stopped* relay's routes are still unprotected. |
| Another program's object inside the id block prevents all groups: each audit offers its id again. | The route had no group. | Such ids count as used. |
| Each forging source doubles a follower's backoff, so seven in a row cost about 9 s. | Relay p99 was 9.0 s with 39 `equivocate` nodes; not rerun. | No backoff after a source's first invalid data. Sources that fail without forging still add to it. |

The three timeout tests exercise each layer alone. No whole cluster ran over a slow link.

**Options for the allowance,** the first two only reasoned about. A quota per member at the relay needs the table's size, which an empty node does not know, and it punishes the fastest honest member,
which starts most downloads. Refusing all members after exhaustion ends sharing exactly when sources are scarce. A limit on concurrent downloads needs no size, and does nothing until sources refuse.

**A wrong guess.** My first flood passed without the fix. The attack works only if the flooders also drain the sources' spare budgets directly.

## Examined and unchanged

**Tables over the wide area with 39 liars** (journal 123). `rejoin 250000 1 truncated SEED`:

| Code | Seeds 1 to 8 | Mean |
| --- | --- | --- |
| c0daced | 1.54, 1.87, 1.66, 2.68, 2.01, 1.65, 1.45, 1.71 | 1.82 |
| Now | 2.35, 2.30, 1.73, 1.89, 2.17, 2.33, 1.58, 1.89 | 2.03 |

The difference of 0.21 has a standard error of 0.17, so the earlier 1.44 was a low sample, and a small rise is neither shown nor excluded. Two seeds of `silent` averaged 1.75 for both.

**Failback with 4,096 lists** (journal 124) ends. In one run with 2 million routes, the install took 53 s, the failover 0.24 s and the failback 78 s. The earlier run was stopped too soon.

## Second reading of changed tests

| Change | As strict? |
| --- | --- |
| Chunk fuzz target | No: it would accept undefined bitmap bits. It now rejects those, and any record that the server lacks. The old count of bits is indeed false for buckets. |
| `keep_term_when_each_node_alone_gets_an_escalation` | No: the case with immediate offers was replaced. Both cases now run. |
| `keep_term_when_all_aggregators_fail` | Only while each region starts with one aggregator, which it now asserts. |
| `slow` | Yes. No delay falls below the old one, and a test asserts that it keeps its term. |
| The kernel tests' `get_gateway` | Yes. Both versions return a group's first member. |
| Block accounting in the table's tests | Yes, and now across threads. |
| The simulator's round trips; replay's dispatch interval | Yes. The default draws are equal, and the wait counts as latency. |
| The model's bounds for `VoteNeedsStartingTable`, and `has_old_disk` | Yes. A counterexample is still required, and the earlier disk faults set the flag as before. |
