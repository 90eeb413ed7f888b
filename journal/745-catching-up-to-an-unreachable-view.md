# Catching up to an unreachable view

**Found by** random schedules, once their progress timeout was 10 s (entry 741). Seed 25450 needed between 15 and 30 s for a receipt.

**Cause 1.** A transfer is bound to the highest view of its plan and chunks. If that view's only holder left, the node waited 10 s for a stall and 10 s more for a lower offer,
although the quorum needed it at that lower view. A faulty holder could do this on purpose, and renew the wait with each chunk or plan. It needs peers without deltas, as after their restart.

**Cause 2.** Any certificate far above the decided view made a node stop fetching lost proposals, also when it held the proposer's view.

**Fix.** While no certificates form and at most f peers claim the transfer's view, a second transfer reads a lower view from one peer that offers it. The first one is never abandoned.
A node stops fetching only if certificates form or f + 1 peers claim a newer view.

**Rejected.** A shorter timeout. A node cannot tell a faulty holder beside an honest lower offer from an honest holder beside a false one, so one false claim would restart every slow transfer. The old rule had that flaw for chunks that take over 10 s.

**Cost.** In that state a node may download a difference twice. Faulty nodes that offer lower views cost 1 s, doubling, for each one that is drawn. The time to abandon them is not bounded by 2 s.

**Tests.** `unavailable_views.rs` in the simulator: the holder stops, it withholds its chunks, and proposals are lost. They replace the replay of the seed.
