# Timeouts outlast degraded links (partly fixed)

**Found by** the history tester (a model). After 200 and 400 s on links of 0.05 Mbit/s, the links recovered under a proposer whose clock was an hour ahead. The first commit took 15 and 63 s.

**Cause.** Δ falls only with certificates, or when a peer returns. Neither happened.

**Fix.** A proposal whose timestamp is too far ahead gets no backoff, since no delay can cause that. No cost.

**Not fixed** for a proposer that sends heartbeats and withholds or trickles its proposals: 114 s after an outage of 500 s, in simulated time. Its voters see what they would see behind a link that is still degraded, and there only a long term helps.
Discounting terms at the end of a congestion would miss losses and path MTUs, and only senders notice it. A limit on Δ would end progress under delays above that limit. Neither was built.

**Tests.** `replace_proposer_with_fast_clock_in_time_after_many_failed_terms`. `replace_withholding_proposer_in_time_after_many_failed_terms` is an expected failure.
