# Review of the design

We followed one update from `curlew route add` through the client, the node's API, driver and log thread, and the protocol, to the follower, the relay's installer and its lookup.
We read nearly all of `curlew-protocol`, the client's submit and read paths and the route commands. We did not read the mesh, the segment and snapshot code, the follower's
source selection or most `admin` commands. The defects in load detection have their own entry, 231.

Tools found little. A clone detector reported 82 pairs; we looked at the first 40 rows, mostly derive lists, constants and `.proto` fields. A count of each `pub` name's uses found
no unused function in the protocol, the client or the command line. No import runs against the order of the crates.

## Changed

| Finding | Change |
| --- | --- |
| Calls waited without a bound for the batch verifier, since a call's task outlives a reset stream | With a full queue, a call verifies its own request |
| `terms.rs` held elections and timeouts | `timers.rs` |
| `durable.rs` held the log's records and their replay | `recovery.rs` |
| `replica/deciding.rs` also collected votes | `replica/aggregating.rs` |
| The client and the node each defined a signature's cost | `WireRequest::get_cost` |
| The client and the coordinator each sanitized a node's message | One function |
| "Link" meant a network link and an entry of the stream | Only the former |
| `StateMachine::get_status` ignored `now`; `credit_messages` always got one peer; `proptest` was unused | Removed |
| `deployment/epochs.rs` held a load generator, shared steps, and tests of signing and recovery | Four more files |
| Three tests also checked operator replacement, revocation or the HTTP endpoints | Three more tests |
| The docs lacked `EndTransfer`, the client's limit on escalations, the `join` and `verify` threads, and two rules added that day | Added |

## Can the newest tests fail?

We disabled each rule and ran its tests.

| Rule | Result |
| --- | --- |
| Limit on failover calls (`f13bcd2`) | Fails: 22,500 calls against a limit of 9,609 |
| Use of slow nodes once the fast one is full (`2107aa4`) | Fails |
| Empty proposals are direct (`2105f11`) | One simulator test fails |
| The window grows after a full batch (`5a31807`) | **The unit tests passed.** We added one. |

The signature's cost at admission and the load from 1,024 requests had no test, and now have one. That superseded receipts give no latency sample still has none.
We only read the tests of `51fc1ec` and `38dbadb`.

## Left as it is

- **The two fairness rules of `Ingress::check_capacity`.** Only the doubled limit covers bytes, and only the fair count covers a limit that falls below the queue.
- **The two `FairQueue` types.** One orders by cost and removes copies; the other is round robin under token buckets.
- **The free message rate follows the tick.** At 15 ms a faulty peer may send three times as much as at 45 ms, so floods measured on one machine understate it.
- **One invalid request makes the ingress verify its batch of 64 singly.** That adds the failed batch to the cost before batching.
