# Clients left their region whenever the whole cluster was late

**Problem.** At Peak on 16 nodes, the p99 was 644 to 836 ms with the failover of entry 1040, and 496 to 571 with the clients of 0.4.0 on the same nodes. After the step from idle, clients sent 7,000 to 12,000 copies per second (entry 1164).

**Why no test saw it.** Every modeled healthy node answered in exactly 220 ms. Four new tests give 200 clients the latencies of a busy cluster, which vary by view, node and request. The old rules then sent 54% copies after a step,
as on real processes.

| Per 1,000 requests: sent to another region first; copies | Before | Timer, and a lasting comparison | All changes |
| --- | --- | --- | --- |
| Busy: a median of 290 ms, and one in 20 over 400 | 18; 35 | 1; 1 | **1; 1** |
| A step to 800 ms, for 3 s | 318; 539 | 10; 57 | **15; 68** |
| The 7 s after it | 28; 32 | 1; 1 | **1; 1** |
| Slow: a median of 460 ms | 147; 108 | 56; 16 | **15; 17** |
| Saturated: 1 to 2.5 s | 570; 168 | | **128; 158** |

## Changes

| Change | What was wrong |
| --- | --- |
| The first hedge waits for 7/4 of the recent latency of all streams, which is read when the timer runs | It was 4/3 of the *lowest* average, which was often an idle stream's old one, and was fixed at the transmission. So it never followed a step. |
| That latency counts for one second | Without this, clients of 0.5 requests/s waited 800 ms because of one old receipt, and the simulator's `successor-slow` took 2,098 ms. It now takes 1,272 to 1,650 on four seeds, against 1,240 to 1,704. |
| Other regions are probed after 3 s of late receipts, once per 30 s each | One late receipt sufficed, and above 600 ms every eighth request was a probe. The second part took the slow cluster from 56 to 22. |
| Another region must be a sixth faster, within the last second, and under 670 ms | The best of seven noisy samples always beat the own region. Saturated: 357 with only the first two conditions, and 128 with the limit and slower probes. |
| While receipts are late, only the oldest request is hedged | No gain by itself in these tests, whose budget is empty. It keeps a full budget from being spent on a cluster that has just become slow. |

## The attacks' old bounds

Three attacks took up to 1,700 ms, and were an expected failure. All 14 now stay under 1,500 in 240 seeds.

| Change | Slowest request in ms: late `unavailable`; a seventh is ignored |
| --- | --- |
| Only the new timer | 1,957; 1,699 |
| The first connections are 250 ms apart instead of 550 | The same. We had guessed that the honest nodes' streams were not open yet. It stays, since 0.4.0 was connected after 2 s. |
| Only a request that was sent after a demotion ends the search for a working region, and a region that has refused a request gets no copy of it | 1,403; 1,537 |
| A request that has been moved counts as hedged | Under 1,500, but 102 copies after the step. Rejected. |
| A request that two streams hold goes to three more | **1,403; 1,401** |

The limit of `rate + 72` extra transmissions around the timeout is back too. So is that of 3,072 for 1,500 requests in a sudden outage, where there were 3,514:
requests that two nodes have failed now go one at a time to a stream that is not committing.

**On real processes,** Peak on 16 nodes then had a p99 of 324 and 371 ms, against 371, 370 and 430 for 0.4.0. That build also had a larger forward window, so this change's own gain is not known.

## What is left

- A saturated cluster still gets two free copies and 2.5 probes per client and second. A timer without the limit of 800 ms would end that, but a faulty node could then raise it step by step beyond the promise.
- A node that delays a third of its requests by 270 ms keeps its clients. That differs too little from a busy cluster.
- The other looser bounds of entry 1163 follow from the limit of two connections per second.
- A stall of all nodes looks like a paused ingress, so each client spends its budget: 7, 23 and 30 copies in stalls of 0.5, 0.9 and 1.5 s. A budget of a quarter of a second gave 4, 16 and 19.
  But a paused home node then cost 930 ms instead of 790, and one attack 1,627 ms, so we rejected it. Only a notice from a node that it is alive and waiting could tell the two apart.
- On a machine with 33 to 42% steal, on which the cluster collapsed, clients still sent 290,000 copies and repeated transmissions for 240,000 requests. In a local collapse, three fifths were hedges, and most others followed a refusal.
