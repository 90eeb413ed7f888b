# Followers left working connections under overload

**Problem.** 120 nodes and 40,000 subscribers shared 32 cores. After one region's 15 nodes were killed, 5,000 reconnects saturated the CPU.
Connected/current subscribers every 3 s: 36029/21935, 35744/6393, 30800/4741, 24594/2672, 18594/1034, 10884/388, 6407/43, 3793/126, 1790/24.
Subscriber CPU rose from 9.5 to 17 cores. Commits continued.

**Causes.** These come from reading the code. No change was measured by itself.

| Feedback | Change |
| --- | --- |
| At a view age of 1 s, every follower opened up to two TLS connections, with 100 ms of jitter | Up to 8 s of jitter while the source still delivers |
| It repeated that after 0.1 s, doubling to 3 s, reset by one fresh view | 1 s, doubling to 16 s, reset after 10 s of fresh views |
| Keepalive closed a connection after 4 s, with no better source known | 16 s for followers |
| One view reset the reconnect backoff and the 400 ms grace period | Reset after 10 s on one subscription; 600 ms more for a source that delivers |
| Unlimited handshakes shared a thread with established streams | 64 searches and 4 comparisons at one time per `FollowerConfig` |

The last limit helps only followers that share a process, as in this test, and not separate relays.

**Unchanged.** The server's keepalive takes 40 s. Probes and streams share the certificate cache. Its 256 headers cover about 5 s at a 20 ms tick,
so a wider spread of heights can repeat pairings; that would follow an overload, not start one.

**Cost.** A follower leaves a source that delivers late up to 8.6 s later. After a long loss of quorum, it may need 24 s to compare a source that stays silent.

**Result.** The same run with all these changes, once: connected and current subscribers, every 3 s from 2 s after the kill, were 36,468/16,213, 38,577/33,262, 39,891/39,882 and then 40,000/40,000.
The longest commit gap was 1.18 s. We do not know each change's own share, nor whether separate relay processes, which lack the last limit, converge as fast.
