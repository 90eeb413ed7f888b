# K44: A high boot record kept a reinstalled node lost

**Found by** the first audit (a model). A node whose key had signed a boot record with the maximum term stayed `lost` after its reinstallation.

**Cause.** Voters accepted a boot record of any height, and the fence needs the node's own record to be the highest.

**Fix.** No table holds a boot record above its own height, so the next certificate's height outranks every record. A node builds no such proposal, and bans its proposer.
A proposer drops such records, also from nacks, and other nodes start no timer for one above their decided height. An honest node repeats its request, so a drop costs it only time. A starting table omits records of later epochs, which a faulty seal reply could add.

The rule only withholds votes, so the proofs and the model, which allows those votes, still cover it. It cannot stall honest nodes: a pending record is at most at `signed_height`, and a node nacks only a proposal above that.
Checking at the vote was rejected, since the next honest proposer inherits what it has built. Outranking the decided record instead fails at the maximum.

**Cost.** A table of an earlier release may hold such a record, and its node still needs new keys. If one is pending during the upgrade, by reasoning no certificate forms until an epoch change. Dropping it at the start could make two views incomparable.

**Bans** also outlasted a reinstallation: [841](841-bans-outlasted-a-reinstallation.md).

**Tests.** `reinstallation.rs`: `vote_after_own_key_signed_high_boot_record` was an expected failure. The others cover proposals with the end of a ban, nacks, timers and seal replies.
Two flood tests and two attacks signed records of future terms, which are now ignored. They now sign accepted ones.
