# 130: Every honest member can start a new epoch

**Problem** (journal 081, by reasoning). The coordinator continues once q members have stored the starting table. If f of them then fall silent, the first certificate
needs the other honest members. Those were *lost*, and a lost node waits for a fence that takes q other voters. With no view, not even another change could start.

Giving them the table is not enough. There were three separate obstacles:

| Obstacle | Fix |
| --- | --- |
| The table has no certificate, so the catch-up cannot carry it. | Members serve it as chunks, which verify against `starting_root` in the signed file. |
| A missing table made an intact disk lost. That also stalls *after* a first certificate that faulty votes helped to form. | The disk stays intact. The node only must not vote before it holds that table or a view of the epoch. |
| A new member was named only if it had stored the table. An unnamed one cannot be told from a member whose disk was emptied. | The boot nonce is stored and returned with the plan check, before the seal. There the coordinator can wait for every new member while writes go on. |

A standby that has accepted a plan now also polls for the cluster file. It used to depend on the coordinator's one delivery.

**Rejected, by reasoning only.**
- Waiting for all n members after the seal: one faulty member would stop writes for good.
- Letting the coordinator push the table later: it may be gone, and a rerun has only the file.
- A new catch-up message: every answer there carries a certificate, so the sharing and blame logic would need a second kind of root.
- Fetching before the replica starts: sources drop the starting table at their first view, and the node then needs the replica's catch-up instead. So both run at once.

Each chunk is requested from the last winner and one other member, region first. That doubles the bytes of a rare transfer, and needs no rule for slow sources.

**Found while writing the model.** A node kept one stored table, so a later run of the coordinator replaced it, although the administrators' keys may be bound to the earlier
run's file (journal 095). Nobody would hold that root. My own change made it worse, since the plan check now wrote an empty delta. Nodes keep the last 32.

**The other open case of 081.** A node that restarted twice after the seal could draw a boot record below a pending one, and its replies were discarded for ever.
The rule compared whole records, but only the height matters: a later process votes only after its *second* record is certified, and that record's height is above every
certificate that the earlier process saw. Replies now carry that height, which a live node can always raise. The model passes with it (3,743,377 states), and still fails without any discard.

**Evidence.** Two process tests stop one of three holders before the file is signed; I did not run them on the old code. The simulator fails at seed 4 with either the old "lost" rule or no fetch.
In a replay with 16 nodes, 5 liars and 2 million prefixes, one member fetched the table 0.46 s after entering the epoch.

**A wrong guess in the test.** In an idle cluster, the view that a standby loads *is* the starting table, so nothing was fetched. The test now damages that disk.
