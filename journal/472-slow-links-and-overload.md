# 472: Slow links in the simulator, and a lower latency target during a backoff

**Withdrawn.** On real processes the target of 400 ms did not help, and updates failed under attack (entry 483). It is commit `d771fed`.

**Problem.** `slow-links` stays unhealthy after its overload (entry 413). **This entry does not show that it holds.** All figures are single simulator runs.

    curlew-harness simulate-load overload --rate 3000 --link-mbit-s 5.44 --fault-at-s 2 --fault-duration-s 10 --duration-s 26 --window-s 2

The simulator never reported congested links, so it did not exercise the rules that depend on them. It now does. It is still milder than the testnet: it limits
each pair of nodes instead of each pair of regions, its limit drops no packet, and receipts take no bandwidth. This load is also only about 1.6 times the capacity.

| Failed terms before the backoff | Latency target during it, ms | Lowest proposer minimum during it | Failed requests | Term changes | p99 in seconds 24 to 26, ms |
| --- | --- | --- | --- | --- | --- |
| 3, without congestion reports | 650 | No | 44,544 | 10 | 4,294 |
| 3 | 650 | No | 41,113 | 10 | 3,292 |
| 3 | 400 | Yes | 25,545 | 7 | 3,134 |
| 2 | 400 | Yes | 22,765 | 5 | 2,226 |
| 2 | 400 | No | 24,460 | 5 | 1,324 |
| 2 | 330 | Yes | 25,044 | 5 | 3,004 |
| 1 | 400 | Yes | 24,411 | 3 | 1,228 |

The healthy p99 is 286 ms. Clients retry until second 22, so these runs end before the recovery is due.

**Probable cause.** During a backoff the windows aim for 650 ms, but an ingress announces at about 660 ms and complains at 800. Announcements take bandwidth and pass
the proposer's window. So terms keep ending with "a request is overdue" after the minimums have fallen.

**Chosen.** A target of 400 ms during a backoff, which still starts after three failed terms. A placement move no longer counts as one.

- A backoff after one term was best here. By reasoning, it would throttle the peak after any crash of a proposer.
- The lowest proposer minimum and a target of 330 ms were wrong guesses: neither gave a clear gain.

**Price.** We ran `two-proposers-withhold --cores 4` at Peak with a backoff after two terms, in place of three faulty proposers. With targets of 650, 500 and 400 ms,
the p99 was 2,706, 2,704 and 2,792 ms in the attack's first 3 s, and 450, 450 and 494 ms in the next 3 s. No request failed. A busy host, whose latency exceeds
400 ms without a queue, may stay at its minimum windows for the whole backoff (entry 411). That was not measured.

**Left.** The first proposers still lose their terms, since the ingress minimums admit about 6 s of these links. The five overload signals remain.

## The target alone

With `--duration-s 37 --window-s 5`, and a backoff after three terms:

| Target, ms | Failed requests | Term changes | Receipts/s in seconds 7 to 12 | p99 from second 17, 22, 27 and 32, ms |
| --- | --- | --- | --- | --- |
| 650 | 41,390 | 11 | 2,052 | over 10,000; 6,786; 2,914; 324 |
| 400 | 21,965 | 5 | 4,195 | 6,130; 1,278; 284; 284 |

So latency is healthy 5 s after the last possible retry, but not 5 s after the offered rate falls.
