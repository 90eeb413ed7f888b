# K20: An epoch without a certificate could not end

**Found by** the epoch tester (a model). After a plan with two wrong `peer_address` values, a corrected plan, `--force` and `--backup` were all refused.

**Cause.** The coordinator, the nodes' steps and the signers' proof each needed a certificate of the current epoch.

**Fix.** All three also accept the epoch's own starting table, which `starting_root` authenticates. A corrected plan works as an ordinary change. Addresses are not probed before the seal: a standby has no mesh yet.

**Cost.** The proof has a second form, which signers of earlier releases refuse. In that case members get and store the whole table.

**Test.** `leave_epoch_that_has_certified_no_view`.
