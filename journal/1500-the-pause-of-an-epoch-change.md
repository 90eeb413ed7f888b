# The pause of an epoch change

**Problem.** At Peak on 16 nodes, an epoch change had a window of just over 1 s, and a tombstone collection had one of 3.8 s on earlier code ([1320](1320-a-drain-before-the-seal.md)). The aim for both is 1 s.

## Where the time goes

`curlew-harness matrix epoch collect-tombstones` on 32 AMD EPYC vCPUs. `epoch` replaces 3 of the 16 nodes. Times are ms since the coordinator's seal, at the median node, over all runs of that code without faulty nodes.

| Step | Before, `epoch` | After, `epoch` | Before, the collecting change | After | What it waits for |
| --- | --- | --- | --- | --- | --- |
| The seal arrives | 58 to 64 | 58 to 61 | 60 to 78 | 59 to 65 | The network |
| The reply leaves | 173 to 205 | 175 to 199 | 182 to 196 | 166 to 180 | The last certificate |
| A quorum holds the table | 289 to 301 | 290 to 302 | 298 to 354 | 259 to 275 | The network, and the collection |
| The file leaves | 303 to 319 | 306 to 321 | 310 to 370 | 274 to 291 | Three synced files |
| The node serves the epoch | 408 to 439 | 422 to 472 | 483 to 596 | 391 to 427 | The network, its own file, the handover |
| First term | 537 to 574 | 429 to 474 | 566 to 682 | 386 to 419 | Before: the votes |
| First view | 698 to 774 | 584 to 601 | 736 to 871 | 510 to 536 | A round trip |

The backlog of 12,000 to 15,000 requests then takes 0.5 to 1 s more, since that machine is three quarters busy without one.

## Removing tombstones

A collection joined every other record into an empty table, on each node, the coordinator and each relay. `cargo bench -p curlew-table -- tombstones` withdraws a share of 2 million entries, and then of the rest. One run each:

| Withdrawn | A new table | Only the paths, in new slabs | **Paths up to 3%, then a copy that keeps hashes** |
| --- | --- | --- | --- |
| 1%, at random | 498 ms; +97 MB, then -8 | 68 ms; +15, then +14 | 40 ms; +13, then +12 |
| 10%, at random | 533 ms; +103, then -12 | 319 ms; +62, then **+61** | 169 ms; +99, then -19 |
| 50%, one range | 317 ms; +61, then -48 | 65 ms; 0, then -42 | 79 ms; +53, then -108 |
| 80%, at random | 129 ms; +13, then -43 | 117 ms; +21, then -42 | 95 ms; +19, then -34 |

The figures are processor time, and the change of resident memory before and after the old table is dropped. The machine was busy, so the times are rough.

**A wrong guess** was that path copying alone would do. At 10% it replaces most leaves, but empties few slabs, so memory grew. Both forms are one traversal, and the join no longer needs a choice of allocator.

The prepared collection still had to join the changes since the plan, in the pause: 30 ms at the coordinator, and 40 ms at each node. Doing that while the replies and the file travel removed both on one machine.
**It did not suffice at 120 nodes,** where the plan's check takes 1.2 s. The coordinator needed 160 ms more than without a collection, and nodes entered the epoch 600 ms after their seal instead of 220.
The first term then ended for a silent proposer, and the window was 5,489 ms. We infer that the 30,000 changes since the plan caused that. So a node now advances its prepared collection every 50 ms, and the coordinator before the seal.

## The first term

The first view of an epoch was nearly empty. The backlog had entered the lanes during the election, and needed a quorum's reports before the proposer could name it.
These are windows in ms over 4 s, from `simulate-load epoch` with seeds 21 to 25, or 21 to 23 at 120 nodes. The code is `b75cfc82`.

| First term; backlog | 16 nodes | With 3 replaced | 120 nodes | Requests in lanes, per second |
| --- | --- | --- | --- | --- |
| Elected in the pause; lanes | 808 to 868 | 918 to 1,046, and 1,960 | 896 to 916 | 3,900 to 5,300 |
| Elected in the pause; forwarded after it | 830 to 866 | 1,070 to 1,140 | 872, one seed | Under 700 |
| Known at the entry; lanes. Earlier code, against 822 to 904. | 848 to 916 | | | |
| **Known at the entry; forwarded** | **754 to 800** | **810 to 992** | **756 to 856** | Under 150 |

So neither half gains alone. The 1,960 ms were a false takeover, after proposals whose join took 56 ms. Proposals have since become smaller.

| How the term is known | Assessment |
| --- | --- |
| Term votes in the seal replies | Not built. They sign the cluster file's hash, which needs the starting root from those replies. |
| A proposer that follows from the file, without a certificate | Not built. A term's number encodes its region, so either any node could claim 15 later terms, or placement would need a second change. |
| All term votes sign the plan's hash, and the first returns with the plan's check (`6bf91168`) | It needed format 3, since logs of 0.4.0 hold certificates for the file's hash. It also drew a new proposer, which could be faulty or a standby without links. |
| **Only a planned term signs the plan's hash, and its number names the current proposer** (`f557b3e9`) | Any format. A rerun, or a proposer that is down, still needs the election. |

A member chooses the term itself, so one administrator's key cannot pick a faulty proposer. The model has no terms beyond the order of heights, so it needed no change. The simulator's random schedules include planned terms.

With five faulty nodes and three replaced ones, 9 s after the attack's start, seeds 31 to 35 had these simulated windows in ms:

| First proposer | `silent` | `withhold` | `mixed` |
| --- | --- | --- | --- |
| Drawn | 1,594 to 2,130 | 1,774 to 3,164 | 1,858 to 3,668 |
| Kept | 1,316 to 1,698 | 1,494 to 2,274, and **5,316** | 1,438 to 2,542 |

## A node that missed the plan

Its cold start took 2 s when the quorum needed it ([936](936-quorum-needs-a-node-that-missed-the-plan.md)). That time lets a failover finish, and lets a late peer prove that several disks are old.
Neither applies to an epoch without a certificate in which an honest node votes, so 0.7 s suffice once f + 1 peers say that they do. The model already permits a cold start at any time, and counts an old disk as faulty.

**A wrong first version** had no timeout, but required that the reachable nodes lack a quorum. The links of a starting node come up one by one, so it started cold although the fence would have worked.
A hung peer would also have stayed reachable for too long.

## Results

Windows in ms at Peak on 16 nodes, on new seeds, with the steal time in parentheses. Rows of one group alternated. No update failed, and no promise from P1 to P4 was violated.

| Code | `epoch` | `collect-tombstones` | With five faulty nodes |
| --- | --- | --- | --- |
| `055a6032` | 1,034 (0.5%); 1,073 (0.1%) | 1,267 (0.1%); 1,258 (0.8%); 1,033 (0.0%) | `silent` 1,625 (0.2%) |
| With the removal of paths | 963 (0.3%); 989 (0.1%) | 1,042 (0.2%); 1,219 (1.1%); 1,037 (0.2%) | `silent` 1,799 (0.6%) |
| | | | |
| `6c9f781e` without the planned term | 874 (0.3%); 2,111 (9.6%); 1,400 (3.3%) | | |
| With it | 1,036 (2.5%); 1,024 (4.5%); 1,848 (4.9%) | 979 (1.1%); 844 (0.2%); 1,652 (9.4%) | `silent` 1,490 (10%); `withhold` 1,130 (1.9%); `mixed` **2,195** (2.2%) |

The planned term brings the first view about 150 ms forward. **Its gain in the window is not shown on this machine,** where the windows follow the steal time, and the only calm `epoch` run was without it.
Forwards also drained the backlog more slowly than lanes did there, at about 3,000 requests per 100 ms against up to 6,500, since the proposer verifies them first.

Three more `epoch` runs of `cfadc948` shared their machine with other work, and decide nothing. Two had a p99 of 0.8 to 3 s before the change, and windows of 2,826 and 1,401 ms. The third, without idle time, failed 288,119 updates.

With 120 real nodes and 11 to 12% steal, `a127e947` had a window of 849 ms for an epoch change, and used no lane. [Before](1165-failover-and-load-at-full-size.md) it was 2,212, with many other changes in between.

**What remains.** Of the 0.5 to 0.6 s until the first view, about 0.45 s are trips across the network. The rest of the window is the backlog, which only spare processor time shortens.
