# 39 liars on real processes

The simulator has no CPU or bandwidth limit, so it had passed while these attacks worked. Each figure is one 25 s run at 120 nodes and 2,000 updates/s on 32 vCPUs. No run had a violation or a failed update.

## Flooding

**Problem.** Each peer could send 512 KiB/s of redundant bytes, with a burst of 32 MiB. That looked small for one link. There are 39 x 81 such links: the flood sent 22 GB, caused 12 term changes, and p99 was 6.3 s.

**Change.** The steady allowance is 4 MiB/s for all peers together. Each accepted proposal credits the peers whose role makes them send. Requests for a node that is not a proposer cost far more, and a ban lasts until its debt is repaid.
The flood then sent 2.1 to 2.2 GB, over half of it in the first 3 s.

**Result: the target of 15% is missed.** p99 was 1,580 and 1,924 ms against 281 ms without the flood, and 1,029 ms after the first 10 s. One region had 2,189 ms. Mean RSS was 39 against 34 MiB, and the largest 92 against 41.
A quota is charged after a message has arrived, so each flooder can still deliver a few 4 MiB messages to the proposer per ban. The next step would be to refuse a stream from its declared size and type.
A flooder that stays inside every quota has not been built.

Tight quotas had a price: traffic that a liar *causes* was charged to the honest node that *sent* it. We fixed it for duplicate batches and for envelopes, and a review found three more cases (094).

## Bad signatures and dead aggregators

With 39 nodes not voting, one bad aggregator in any region stops the fast path. The proposer tried another aggregator whenever fewer votes were aggregated than it had received. Invalid votes made that true of every honest aggregator,
so, as we read the code, it kept drawing faulty ones. p99 was 3,359 ms with a gap of 2.8 s.

Now an aggregator that delivers over half is replaced in only one region per 5 s, an empty sample counts at once, and a node whose aggregator is disconnected fetches from the proposer without waiting. Together: p99 1,150 ms, in one run.
**That run was luck.** Three runs on the last build gave 2,681, 3,140 and 3,699 ms, with gaps of 2.2 to 3.3 s. The good run had one term change, and all four bad runs had two or more. In the first bad run the
term that failed had an honest proposer. So the first certificate of a term probably still comes too late when some of its first aggregators are faulty; we have not confirmed that from logs.
**P5 does not hold in this scenario.** Next to try: until a term's first certificate, send each batch to several nodes per region.

A restart of 39 nodes on old disks went from p99 3,660 ms to 452 ms, but the first of those runs shared the machine with a second cluster, and empty disks on a shared machine still gave 2,722 ms.

## A slow proposer

It holds each request until just before it is overdue, and keeps its term: p99 1,303 to 1,320 ms. The overdue timeout was 900 ms. At 700 ms an honest proposer lost its term when 39 nodes restarted, so it is 800 ms.
Getting under 1 s needs a complaint about repeated escalations that faulty ingresses cannot provoke. By arithmetic, a deadline on an escalated request's appearance in the stream would give only about 1.1 s, so we did not build it.

## A false alarm

6 of 46,000 simulator seeds reported a vote after one fence pass. In the trace that we read, the node had passed twice: it adopted the second view and left the fence within one timer event, and the checker reads the role before that event's log records.
We left the checker as it is. The node now advances the fence at the start of a timer event, from adoptions of earlier events only.

A run of 100,000 seeds then had two timeouts (18055, 39541). The node had replied within 0.3 s, but a cold start from an old disk had made it count as faulty during the wait, and the simulator
ignored its reply. It now records the awaited reply and checks that it dominates the request. A second reader found both replies in the traces and judged the test as strict as before for honest nodes,
and noted that this one reply skips the oracle's other checks, and that an ingress that was faulty from the start would be accepted too. Seeds 0 to 99,999 then passed, in 153 s on 32 vCPUs.
