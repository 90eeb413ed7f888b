# Where the time goes at full size

**Question.** One machine cannot run 120 nodes at Peak: they need about 100 cores. Do lanes, the new client and the new relay feeds hold at 120 nodes with 40,080 subscribers, beside a table rewrite and
through a paused proposer? Where does the time go there, compared with release 0.4.0 on the same machines?

## How to measure it

| Option | Result |
| --- | --- |
| Trace calls inside the protocol, written to files, as in the measurement of 0.4.0 | Seven phases per request, but it puts I/O into the state machine, and each redesign must move the calls |
| Histograms only | Cheap, but they cannot say when 90% of the nodes had finished one view, or who was last |
| **The driver derives milestones from the events and actions that it already passes on** | Chosen. The protocol is untouched, so it measured the lanes without a change. It cannot tell a proposal's arrival from its verification, nor the forward from the tick. |

A node keeps 8,192 milestones, and the harness polls them. Its cost was not measured separately.

## The runs

120 nodes on 40 virtual machines of 8 AMD EPYC cores, 8 client machines, 2 million prefixes, 1,000 clients, 8 relays and 40,080 subscribers, for 24 s each. The emulated network uses the same cores.
Every run is listed, in its order. None violated P1 to P4. Steal is that of the median and the worst node machine; the client machines lost 19 to 47% of their runnable time.

| Code | Load | p50; p99 ms | Window ms | Failed updates | Term changes | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| Lanes, `e25fd0a` | Peak | 287; 574 | 719 | 0 | 0 | 5; 40% |
| | Bulk | | 7,627 | 1,580,148 | 11 | 5; 35% |
| | Peak, the proposer is paused | 332; 784 | 885 | 0 | 1 | 8; 42% |
| 0.4.0 | Peak | 314; 938 | 1,069 | 0 | 1 | Not recorded |
| Lanes, `e25fd0a` | Peak, 39 `collude` nodes from second 8 | 1,712; over 10 s | Over 10 s | 57,575 | 7 | 12; 41% |
| Lanes, `472e8ac` | Peak | 314; 504 | 560 | 0 | 0 | 8; 38% |
| | Bulk | | 1,223 outside the bulk client's region | 750,000, all of the rewrite | 0 | 6; 49% |
| | Peak | 313; 519 | 670 | 0 | 0 | 8; 44% |

A window here is one of the fixed periods that start at 0, 10 and 20 s. The code that followed `472e8ac` has not run at this size. One run of 0.4.0 is no basis for a ratio: outside its term change, its p99 was 380 to 520 ms in most seconds, like that of `472e8ac`.

**The first lanes collapsed without a fault.** In the `collude` run, the p99 of seconds 0 to 5 was 787, 837, 879, 1,012, 1,846 and 3,078 ms, before the attack began. Requests that entered a lane rose from 3,100 to 23,400 per second,
and clients' further transmissions from 3,800 to 11,300. A late forward moves load into lanes, which cost more, which makes more forwards late. Under Bulk, terms ended 0.7 s apart for an overdue request.
`472e8ac` keeps forwarding while processors are busy, and changed no term in three runs. So that row says nothing about `collude` itself.

**Wrong guess:** that the simulator's 120 nodes predict these machines. It gave Bulk a window of 372 ms. Here a tenth of the machines lose 30% of their time, in bursts.

## Peak at `472e8ac`

| Phases of 3668 sampled requests, ms | p50 | p99 | Mean of the slowest 1% |
| --- | --- | --- | --- |
| Client to admission | 6.7 | 87 | 48 |
| Admission to proposal | 75 | 186 | 154 |
| Proposal to reply | 208 | 300 | 266 |
| Reply to verified receipt | 8.2 | 116 | 82 |
| **Total** | 313 | 503 | 550 |
| Limit through the proposer | 175 | 225 | 181 |
| Limit of one round trip to a quorum | 165 | 180 | 162 |

| Median of 734 views, ms since the proposal | Half of the nodes | 90% | Last | Since the row above, p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| Received, verified, joined and signed | 81 | 121 | 218 | 81 | 205 |
| Vote on disk and sent | 86 | 138 | 265 | 4.1 | 70 |
| Certificate verified | 205 | 226 | 319 | 124 | 211 |
| Published | 210 | 242 | 369 | 3.3 | 68 |
| At a subscriber | 223 | 265 | 385 | 15 | 98 |

| 40 machines with nodes | Median | 90% | Highest |
| --- | --- | --- | --- |
| Programs, % of the time | 39 | 43 | 46 |
| Kernel, % of the time | 22 | 24 | 29 |
| Disk wait, % of the time | 1.3 | 1.5 | 1.6 |
| Stolen, % of the time | 7.9 | 30 | 38 |
| Idle, % of the time | 27 | 34 | 39 |
| Sent Mbit/s | 90 | 167 | 357 |
| Cores per node in `admission` | 0.01 | 0.02 | 0.04 |
| Cores per node in `api` | 0.02 | 0.03 | 0.05 |
| Cores per node in `log` | 0.01 | 0.01 | 0.02 |
| Cores per node in `mesh` | 0.13 | 0.14 | 0.17 |
| Cores per node in `protocol` | 0.18 | 0.20 | 0.22 |
| Cores per node in `readers` | 0.31 | 0.33 | 0.36 |
| Cores per node in `snapshot` | 0.02 | 0.03 | 0.03 |
| Cores per node in `verify` | 0.28 | 0.33 | 0.37 |

| The last to sign | % of views | Network ms | Other ms | Host's steal % | Host's idle % |
| --- | --- | --- | --- | --- | --- |
| Node 84 on host 20 | 7.5 | 60 | 173 | 26 | 18 |
| Node 109 on host 28 | 6.7 | 90 | 112 | 27 | 12 |
| Node 4 on host 20 | 6.5 | 60 | 151 | 26 | 18 |
| Node 44 on host 20 | 5.9 | 60 | 148 | 26 | 18 |

- **The limit** is 180 ms at p99 for one round trip to a quorum, and 225 ms through a proposer. The p99 is 2.2 times the latter.
- **Nodes mostly wait.** The median node gets and signs a view 81 ms after its proposal, syncs for 4, waits 124 for the other regions' votes, and syncs for 3.
- **The tail is the hosts.** The last signers sit on machines with 26% steal, and need 110 to 170 ms beyond their network delay. The slowest 1% of requests lose 130 ms between client and ingress alone.
- **Subscribers take a third of a node's processor time:** `readers` rose from 0.17 to 0.31 cores with the faster pacer, and their delay fell from 36 to 15 ms. `mesh` doubled, from 0.06 to 0.13.
- **Admission to proposal takes 75 ms, of which about 33 are network.** The forward interval and the tick, which grow with the node count, are the next thing to remove.

Under Bulk, a quarter of the subscribers fell over 2 s behind, and had not caught up 12 s after the rewrite's last request was due. Why the rewrite's updates failed was not examined. Its client shares 4 cores with the network emulation.
