# The size of the product: a miss

**Goal.** Without the new features, 6,000 fewer lines than release 0.4.0, by writing each mechanism once.

`scripts/count-lines` counts the Rust lines of `crates/` without tests, with comments and blank lines. It gives 74,540 for `a757eb7` and 90,031 for `1a4999ff`.
I computed that count's change for each of the 92 commits between them that changed it, and sorted the commits by their subjects. A commit with two purposes counts for one.

| Commits | Lines |
| --- | --- |
| Origins, leases and drains | 5,595 |
| Delivery confirmation | 1,579 |
| Epoch changes and collections without failed updates | 1,565 |
| Routine commands, and the phases of a commit | 1,191 |
| The library's part of the Python binding | 268 |
| **Features** | **10,198** |
| Lanes, with the first new failover, and the standby | 2,282 |
| Speed, and fixes | 3,042 |
| Consolidation: control prefixes (-1,216), the store (-141), the transfer (+269), and the safety and scheduling crates, the client's failover and smaller changes (+1,057) | -31 |

Without the features the product has about 79,800 lines, and the goal was 68,540. Outside this count, the Python client shrank from 4,070 lines to 3,087, its Rust included.

**Why.** The plan took six stores and four transfers for copies. What they shared was 10 to 90 lines each; the rest is each one's policy ([1280](1280-one-store.md), [1281](1281-one-table-transfer.md)).
A search of the product for equal runs of lines finds none above eight, and almost every public function has a caller. The one large deletion replaced a rule, the inference of the path to the nodes, and changed what users configure.
Further ones would have to do the same: drop the bandwidth probes, the fallback transfer or the resumption of a transfer, each of which has a test for the failure that it fixed.

## What stays separate

| Mechanism | Why it is no copy |
| --- | --- |
| The node's queue of unverified requests, beside `FairQueue` | Its keys are unbounded, so it must forget an empty flow. `FairQueue` would then serve a flow that returns ahead of every backlog, and round robin does not. |
| The server's nested semaphores | They admit running jobs by credential and address, and hold no items. |
| Catch-up's upstreams, beside `PeerSelector` | A region must agree on one owner per query without messages, and a failed peer goes behind all others. Latency averages give neither. |
| The follower's sources | Each follower has a fixed random order, so that 40,000 spread evenly. By latency they would gather at the fastest node. |
