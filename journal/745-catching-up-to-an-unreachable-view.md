# Catching up to an unreachable view (open)

**Found by** random schedules, once their progress timeout was 10 s (entry 741). Seed 25450 needs between 15 and 30 s for a receipt.

**Cause,** from the nodes' states only. The healed quorum knows a certificate whose table only a node outside it holds. Two nodes keep that target for their catch-up, even after a third has adopted a later view.

**Fix.** None is built.

**Test.** `commit_while_catching_up_to_unreachable_view` is an expected failure. It replays that seed, so a change to the protocol can end it without a fix: write a directed test first.
