# A second expiry after a heal

**Found** in `scripts/benchmark-origins`: a second cut moved the packets in 8 ms, so they had left the primary before it.

**Cause.** A renewal that a cut has delayed can revive a lease for at most a quarter of its duration ([1501](1501-two-unexplained-trials-of-origins.md)). The gateway's next renewal waited for its timer, which also runs for a quarter.
So the lease could expire again. The traffic then moved four times, and returned only after a hold-down.

**Fix.** The gateway also renews once the lease clock is two renewal intervals above the one that it last cited. A revival that is shorter than a commit can still end first.

| Nine runs each, side by side, with two cuts and leases of 3 s | Revivals | Second expiries |
| --- | --- | --- |
| Before | 6 | 2 |
| After | 4 | 0 |

That is too few to show a rate. `renew_at_once_if_last_renewal_cited_old_view` checks the rule. The script now prints a second expiry, and starts no trial during one.
