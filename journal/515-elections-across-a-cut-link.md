# Elections and cold starts across a cut link (K15)

**Found by** the core tester (a model): with one of four nodes down and one link cut, a crashed proposer was never replaced, and a restarted node stayed fenced.

**Cause.** The quorum counted relayed nodes, but complaints, term votes and the probes of a cold start used only direct links.

**Fix.** Complaints, term votes and term certificates travel in envelopes, and each complaint repeats the term votes for relayed nodes. A node that needs reports sends its probe in an envelope too.
The conditions of a cold start are unchanged: the echo is signed by its origin, holds the random probe, and so follows it on any path.

**Cost.** The peer protocol is version 4. A faulty forwarder can make a complaint count up to 2 s later.

**Tests.** `elect_proposer_across_cut_link`, `start_cold_across_cut_link`.
