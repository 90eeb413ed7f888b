# Old disks, and a receipt below a read (K43)

**Found by** the audit (entry 087): after all nodes restarted with old disks, saved updates were lost, and a client accepted a receipt below its last read.

**What has no fix.** Take one execution in which all nodes lose power at time t, and another in which they go on and then get their disks of time t back. After the restart the disks, keys and messages
are the same, and clocks only show a longer outage. A protocol that resumes in the first, as P1 demands, resumes in the second. The same holds for any quorum of old disks and liars, since the
other nodes may be merely cut off. Only state outside the disks, such as a client's height, tells them apart.

**Fix.** A Rust or Python client accepts a receipt below the height that it knew at the submission only once a node has served that height. Such a receipt is legitimate from a lagging node, for a repeated or
superseded request. Otherwise the write fails. The check ends when the restarted cluster's height passes the client's.

**Cost.** One read of the height file per submission, and one more call after such a receipt.

**Tests.** `refuse_receipt_below_height_that_no_node_serves`, and its Python counterpart. `test_saved_updates_survive_rollback_of_all_disks` is the expected failure.
