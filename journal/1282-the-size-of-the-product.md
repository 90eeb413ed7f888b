# The size of the product: a miss

**Goal.** Without the new features, 6,000 fewer lines than release 0.4.0, by writing each mechanism once.

`scripts/count-lines` counts the Rust lines of `crates/` without tests, with comments and blank lines. It gives 74,540 for `a757eb7` and 91,452 for `4001e764`.
I computed that count's change for each commit between them, and sorted the commits by their subjects. A commit with two purposes counts for one.

| Commits | Lines |
| --- | --- |
| Origins, leases and drains | 5,600 |
| Delivery confirmation | 1,720 |
| Epoch changes and collections without failed updates | 1,916 |
| Routine commands, and the phases of a commit | 1,191 |
| The library's part of the Python binding | 268 |
| **Features** | **10,695** |
| Lanes, with the first new failover, and the standby | 2,282 |
| Speed and fixes, with the later changes to lanes and timeouts | 4,104 |
| Consolidation: control prefixes (-1,098), the store (-141), the transfer (+269), and the safety and scheduling crates, the client's failover and smaller changes (+801) | -169 |

Without the features the product has 80,757 lines: 6,217 more than the release, and 12,217 above the goal of 68,540. Outside this count, the Python client shrank from 4,070 lines to 3,087 at `1a4999ff`, its Rust included.

The progress code is `curlew-protocol` without tests, catch-up and the safety rules. It was to shrink too, and grew from 9,361 lines and 87 constants to 11,851 and 107. Both counts include 42 lines of test support.
Lanes and the standby account for most of that.

**Why.** The plan took six stores and four transfers for copies. What they shared was 10 to 90 lines each; the rest is each one's policy ([1280](1280-one-store.md), [1281](1281-one-table-transfer.md)).
A search of the product for equal runs of lines finds none above eight, and almost every public function has a caller. The one large deletion replaced a rule, the inference of the path to the nodes, and changed what users configure.
Further ones would have to do the same: drop the bandwidth probes, the fallback transfer or the resumption of a transfer, each of which has a test for the failure that it fixed.

## A last search

It removed 14 lines. [1522](1522-what-a-smaller-product-would-lose.md) lists what a smaller product would lose.

| Search | Found |
| --- | --- |
| Equal runs of six or more lines in the product, outside tests | Derive lists, signatures, and one call with the same arguments. No logic. |
| Public items that the product never names | 26, all with callers in tests, benchmarks or the manual's examples. Two that only wrapped another function for a test are deleted. |
| The compiler, with about 1,000 methods, constants and fields narrowed to their crate | No dead code |
| Unused dependencies | Two, deleted |
| 200 variants of route files, a client's configuration and a cluster file, as editors and spreadsheets save them | None is misread. Each refusal names its cause. |

## What stays separate

| Mechanism | Why it is no copy |
| --- | --- |
| The node's queue of unverified requests, beside `FairQueue` | Its keys are unbounded, so it must forget an empty flow. `FairQueue` would then serve a flow that returns ahead of every backlog, and round robin does not. |
| The server's nested semaphores | They admit running jobs by credential and address, and hold no items. |
| Catch-up's upstreams, beside `PeerSelector` | A region must agree on one owner per query without messages, and a failed peer goes behind all others. Latency averages give neither. |
| The follower's sources | Each follower has a fixed random order, so that 40,000 spread evenly. By latency they would gather at the fastest node. |
