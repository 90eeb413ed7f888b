# 483: When to back off, and why slow links still collapse

All runs have 16 nodes on 32 shared vCPUs, and no LTO.

## Three faulty proposers are not overload

Nodes backed off after any three failed terms. With entry 472's target of 400 ms, three scenarios failed updates, and each had exactly three term changes. Under attack a request takes
over 400 ms without any queue, so the windows shrank to their minimum. In `successor-collude` the cluster gave 15,000 receipts per second with 6 cores idle.

A term now counts only if the node was saturated or had a congested link at its end, and the target is 650 ms again.

| Seed 303 | Before: failed updates; recovered p99 ms | Steal | After | Steal |
| --- | --- | --- | --- | --- |
| `successor-slow` | 345; 7,426 | 11.7% | 0; 410 | 0.2% |
| `successor-collude` | 24,037; 6,550 | 4.9% | 0; 737 | 0.1% |
| `equivocate-staggered` | 56; 2,626 | 9.3% | 0; window 1,203 | 0.2% |

**This does not isolate the change.** The host was quieter afterwards, the backlog window had changed, and the elections differ between runs: two of the three drew fewer faulty proposers.

The runs after the change also had a rule that is withdrawn, and is in commit `eb921e4`: a node backed off at once while its links to more than f peers were congested. It did not help on slow links.
And a healed link looks congested: with seed 311, the first commit after `partition-flapping` took 2,360 and 1,638 ms with the rule, and 72 ms without it.

## Slow links: not fixed

Links of 5.44 Mbit/s carry about 6,000 requests/s. We offered 15,000 for 10 s, and 2,500 before and after. Every variant stopped committing, changed its term 7 to 14 times, and still failed
or delayed updates at the end of the trace. Single runs:

| Variant, each during a backoff or congestion | Longest time under 100 receipts/s | Steal |
| --- | --- | --- |
| A: announced batches do not pass the proposer's window, which also ignores a doubled Δ | 3 s, and again later | 0% |
| A, and a congested node does not announce | 5 s | 0% |
| The same, with a backoff after one term without a certificate | 11 s | 0% |
| B: A, no announcement over a congested link, a target of 400 ms, and a backoff that renews itself | 3 s, then about 1,000/s for 10 s | 28% |
| B, and announcements of 2 KiB | 19 s | 29% |
| The same, and nacks before other bodies | 11 s | 24% |
| B, announcements of 2 KiB and none while congested, and a backoff after one term without a certificate | 10 s | 24% |

All had the withdrawn rule, and none is kept. **Wrong guesses:** that clients' receipts compete for the links (the testnet limits only datagrams), and that announcements are the main load. They are for the first 3 s.

We counted bytes by message only at the end, and should have begun there. That run used the fifth variant on 8 cores, with one client per region and 12,000 requests/s. Healthy, all nodes together
offer about 3.5 MB/s to other regions, of which 3 are proposals and partial certificates. In the seconds after most term changes, **`Batches` alone are 8 to 11 MB/s**, although a proposer's seven links
carry 4.8, and its window holds under 0.5 MB. So each link gets each body about three times. We suspect the subscriber that a region gains when its nodes fetch what is only queued,
and the two further copies that a fetch allows. Both stop on congestion, but a new proposer learns of that only after it has queued them.

**Next.** Limit the unacknowledged body bytes per region, before any loss, and answer a fetch only for a body whose first copy has left the queue. The stall reproduces on 8 cores:

    curlew-harness matrix custom --clients per-region --prefixes 50000 --edge-relays 0 --warm-up-s 3 --duration-s 30 \
      --rate 2000,12000,12000,2000,2000,2000 --actions '[{"at_s":0,"action":"set_link","regions":"all","mbit_s":5.44}]'
