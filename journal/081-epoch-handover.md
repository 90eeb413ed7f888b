# 081: An epoch change moves a delta, not a table

**Problem.** No write commits between the seal and the next epoch's first certificate. The target is 3 s at 2 million prefixes, so nothing in that gap may be proportional to the table.

**Choices** (the rejected options were only reasoned about):

- *Storage.* A new data directory per epoch would rewrite the snapshot inside the gap. But the starting table dominates every view of the old epoch, so
  "this disk's table joined with a stored delta" stays equal to it, whatever the node adopts after the seal. One `Epoch` record in the same log enters it.
- *New members.* Following the cluster themselves needs access that the old epoch has not granted. The coordinator holds a verified table anyway, so it pushes
  that before the seal, in two passes. A standby is passive.
- *Signing.* The file names a root that exists only after the seal, so k administrators sign inside the gap. Passing a file between people takes minutes. Delegating
  to one key would let that key sign two roots. So signers are commands, such as `ssh`, that check the file against a reviewed plan. They sign the seal too, which tests them before anything stops.
- *Authorization.* My first design accepted the signed plan as the permission to store a starting table. A faulty node sees the plan, and could replay it to overwrite other members' stored tables.
  Each node now gets a token bound to its own key.
- *Nonces.* The first design let only a named *process* vote. A power loss between storing and sending would then leave three new members of four lost, with no quorum to fence them.
  The nonce is now also stored with the delta: that disk counts as intact and may cold-start. The test that replaces all nodes restarts everything at this point.

**Measured.** `cargo test --test deployment -- --ignored --nocapture`: 2 million prefixes, 4 nodes on loopback with no added delay, 8 writers, local keys, dev build, load average 15 to 30 on 8 cores.
The gap is the longest interval between the timestamps of consecutive receipts.

| Change | Commit gap |
| --- | --- |
| Replace 3 of 4 nodes and revoke an operator | 185, 313, 168 ms |
| Same members | 142 to 493 ms in 7 changes |

A fourth run, at load average 68 and with mimalloc, gave 674 ms for the replacement and 292 to 655 ms for the others.
In the first run, the seal took 61 ms, storing 10 ms and sending the file 30 ms. Wide-area delays and 120 nodes are not measured: they add three round trips from the coordinator, a full mesh of handshakes and an election.

**What failed.** The process tests passed, and then the benchmark's second change killed a node. Restarting the gRPC server stopped the reader runtime while a writer's
connection, moved to another runtime, still polled a keepalive timer there, and tokio panics on that. Such tasks now share the runtime's ownership. A test runs 11 changes in a row under load.

**Open.** The coordinator waits 300 ms beyond the quorum for slower members. If faulty members of that quorum then fall silent before the first certificate,
honest members without the starting table cannot help, and the new epoch has no view from which to start another change. A node that restarts twice after the seal can
draw a boot record below one that is still pending; its reply is then discarded until it restarts again. Both are reasoned, not observed. Journal 130 fixes both.
