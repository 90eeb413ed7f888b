# Removed nodes issue a receipt after a healed cut (open)

**Found by** a tester (a model) as a lead, and reproduced by the admin fixer (a model). A firewall cut four running nodes off from each other and from the coordinator, and a forced recovery replaced them.
After the heal, they issued a receipt of the ended epoch in one of eight runs on a busy machine. All four had the next file 1.04 s after that heal.

**Cause.** The delay of 807 follows only a start or a suspension. After a heal, the new members' calls race with the old nodes' reconnection.

**No fix was built.** `AdmissionDelay::poll` could count time without a reachable quorum as a gap. That would hold writes for 1 s after every heal of a cut of over 5 s, which takes half of P5's 2 s.
It needs the matrix's `recovery` group and `cut-busiest-region` on an idle machine.

**Test.** `issue_no_receipt_in_first_second_after_long_cut` is expected to fail.
