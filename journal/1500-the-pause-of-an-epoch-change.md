# The pause of an epoch change

**Problem.** At Peak on 16 nodes, an epoch change had a window of just over 1 s, and a tombstone collection had one of 3.8 s on earlier code ([1320](1320-a-drain-before-the-seal.md)). The aim for both is 1 s.

## Where the time goes

TABLE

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

The prepared collection still had to join the changes since the plan, in the pause: 30 ms at the coordinator, and 40 ms at each node. Both now do that while the replies and the file travel.

## The first term

The first view of an epoch was nearly empty. The backlog had entered the lanes during the election, and needed a quorum's reports before the proposer could name it.
These are windows in ms over 4 s, from `simulate-load epoch` with seeds 21 to 25, or 21 to 23 at 120 nodes. The branch is EXPERIMENT.

| First term; backlog | 16 nodes | With 3 replaced | 120 nodes | Requests in lanes, per second |
| --- | --- | --- | --- | --- |
| Elected in the pause; lanes | 808 to 868 | 918 to 1,046, and 1,960 | 896 to 916 | 3,900 to 5,300 |
| Elected in the pause; forwarded after it | 830 to 866 | 1,070 to 1,140 | 872, one seed | Under 700 |
| Known at the entry; lanes. Earlier code, against 822 to 904. | 848 to 916 | | | |
| **Known at the entry; forwarded** | **754 to 800** | **810 to 992** | **756 to 856** | Under 150 |

So neither half gains alone. The 1,960 ms were a false takeover, after proposals whose join took 56 ms. Proposals have since become smaller.

| How the term is known | Assessment; only the last was built |
| --- | --- |
| Term votes in the seal replies | They signed the cluster file's hash, which needs the starting root from those replies |
| A proposer that follows from the file, without a certificate | A term's number encodes its region. Either any node could claim 15 later terms, or placement would need a second change. |
| The previous proposer stays | Proposals and logs name a term by its certificate, and that node may be the one that is replaced |
| **Term votes sign the plan's hash, and return with the plan's check** | It needs format 3, since logs of 0.4.0 hold certificates for the file's hash. Older formats and reruns keep the election. |

The coordinator knows one proposer a second early. A member chooses the term itself, so one administrator's key cannot collect later terms and pick a faulty proposer.
The model has no terms beyond the order of heights, so it needed no change. The simulator's random schedules include planned terms.

## A node that missed the plan

Its cold start took 2 s when the quorum needed it ([936](936-quorum-needs-a-node-that-missed-the-plan.md)). That time lets a failover finish, and lets a late peer prove that several disks are old.
Neither applies to an epoch without a certificate in which an honest node votes, so 0.7 s suffice once f + 1 peers say that they do. The model already permits a cold start at any time, and counts an old disk as faulty.

**A wrong first version** had no timeout, but required that the reachable nodes lack a quorum. The links of a starting node come up one by one, so it started cold although the fence would have worked.
A hung peer would also have stayed reachable for too long.

RESULTS
