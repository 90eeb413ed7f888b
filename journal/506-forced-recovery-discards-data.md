# K6: A forced recovery discarded data that reachable nodes held

**Found by** the recovery tester and the operations tester (models). Receipted routes were gone after a recovery with a slow or restarted survivor, or with `--backup`. Other runs failed after the seal, or as `behind`.

**Cause.** The coordinator used an ordinary read, which asks few nodes and obeys the client's height, or else only the backup. A fixed 5 s covered the seal and the download. Standbys were never asked, and a fenced node ignored the seal.

**Fix.** One rule: the starting table holds everything that a reachable host holds. The coordinator asks every node and standby for its newest table (`PinTable`), and downloads the highest in verified chunks. The backup is one more candidate. A fenced or lost node stores the seal, and returns its pending requests without a signature, so they count toward no quorum. A reachable node that does not deliver stops the run. Sealing a fenced node only withholds votes, and equals sealing it as it passes the fence, so the safety argument is unchanged. A follower per survivor was rejected, because standbys and lost nodes serve no views.

**Cost.** Two new administrative calls, so a forced change needs nodes of this release. It waits 5 s longer for unreachable nodes, and downloads one chunk at a time. A faulty survivor blocks it until that node is stopped.

**Test.** `prefer_newer_survivor_to_backup`, `keep_vote_of_restarted_survivor_below_client_height`.

A review of this fix found 687.
