# A long wait for a restarted proposer

**Found by** the history tester (a model), as a lead: after 7 minutes of very slow links and a restart of the proposer, the first commit took 11 s.

**Cause.** Failed terms had doubled Δ, and with it `SILENCE_TIMEOUT`. Only an unreachable proposer was exempt, although a restarted one never proposes in its term either.

**Fix.** The exemption also covers a proposer whose heartbeats say that it is restarting, has a hung disk or is catching up. A false claim only ends the claimant's own term.

**Cost.** None.

**Test.** `replace_restarted_proposer_in_time_after_many_failed_terms`.
