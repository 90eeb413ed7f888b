# A hung disk during a long cut (K14)

**Found by** the core tester (a model): after a cut of 511 s with one hung disk, the first commit took 119 s. Monitoring counted that node as a voter.

**Cause.** The node still signed term votes, so terms failed throughout the cut and Δ kept doubling. A long term also outgrew the proposal store, so the returning node could not build its chain.

**Fix.** Heartbeats say that a node is `stalled` while a sync takes over 3 s or its clock is behind. It then counts neither for the margin nor for the quorum that complaints need.
A faulty node need not say so. Therefore a peer's return also discounts the terms that failed in its absence, each time only from a higher count, so that Δ can still grow without limit.
The proposer restarts its chain after 128 uncertified proposals. Terms of unreachable proposers still count: the discount covers them.

**Cost.** The peer protocol is version 4, and `VoterState` has a new value.

**Tests.** The two tests of long cuts in the simulator's `cuts.rs`, and `grow_although_peer_returns_in_every_term`. A first test passed on the old code, since no request was pending in the cut.
Another passed because the faulty node certified views as an aggregator.
