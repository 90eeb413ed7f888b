# A full disk blocked a gateway's first start

**Found by** the client tester (a model). An exporting gateway without a stored view never opened its session.

**Cause.** It announced no view before it had recorded the height, and the first record needs a block.

**Fix.** It then sets that file's length to 1 byte, which needs no block and reads as an unknown height. Cost: a start from that state needs a quorum.
Going on without any mark would let a restart announce an older view.

**Tests.** `start_on_full_disk_and_never_announce_older_view`.
