# Fresh reads failed at round trips of 1 s

**Found** by a reader of the writers (a model), in [461](461-second-reading-of-the-gateway.md). With 700 ms more delay each way, every fresh read failed
although a quorum voted.

**Cause.** Two handshakes exceeded the connect timeout of 2 s, and the call then exceeded the limit of 4 s.

**Fix.** Fresh reads have their own connections, with a connect timeout of 4 s. If a quorum is connected after 4 s, the limit becomes four times the handshake
duration of its slowest member. Without a quorum it stays at 4 s, which was the reason not to raise it before.
A writer with a wrong clock reads the quorum's time by the same rule, from its limit of 2.5 s.

**Cost.** One more connection to the nearest node. A round trip of 2 s or more still counts as unreachable.

**Tests.** `read_fresh_certificate_at_round_trips_above_one_second`.
