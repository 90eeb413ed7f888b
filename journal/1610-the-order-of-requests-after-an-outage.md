# The order of requests after an outage

**Problem.** At Peak with 16 nodes and 1,000 clients, `partition-half` had a window of 4,184 ms, and `kill-all` one of 4,891. The target is 2 s from the moment that a quorum votes.

## What the figure measures

A window starts at every second, so one of them holds only the first second after the outage. The figure is therefore that second's p99 in the worst region: nearly every request must commit in time.
Requests from before the heal do not count, but compete. Clients hold them for 2 s, and the replay retries those that end after the heal.

Two things in the harness were wrong.

- **It counted a restart from the moment that the ports were open,** 0.8 to 1.0 s before a quorum voted. P5 now applies from the last poll at which the nodes' answers prove that none did (`1a2189ec`). Failures and P4 are judged as before.
  So figures of `kill-all` before and after that commit are not comparable.
- **The proxy ran out of descriptors.** 1,000 clients need 18,000 of the 20,000, and a closed connection kept both of its own through a cut or a pause. It now releases the client's at once, and the node's when the close arrives (`03b30984`).
  A heal counted 7,700 to 9,200 errors before. One of the 26 later runs on the idle machine still counted 5,119. It had 6% steal, and we did not trace it.

**Wrong guess:** that those errors caused the figure. At 3,000 requests/s on a busy host, the window was 5,030 ms with them and 4,977 without.

## Profile

Real processes on 32 vCPUs, with 300,000 prefixes, no link-time optimization and 0.2% steal. The window was 4,415 ms.

| Seconds after the heal | What happens | Transmissions/s | Of the backlog | `overloaded`/s | Receipts/s |
| --- | --- | --- | --- | --- | --- |
| 0 to 0.6 | Links return, and clients complete 3,300 handshakes | 7,700 | 0 | 0 | 0 |
| 0.6 to 1.0 | Probes are admitted. Nodes hold their receipts, as the guard against a forced recovery requires. | 6,400 | 0 | 0 | 0 |
| 1.0 to 1.4 | Each client gets its first receipt, and sends what it holds. That is about 62,000 requests, of which 22,000 count. | 115,000 | 38,000 | 11,000 | 23,000 |
| 1.4 to 2.0 | The windows are full | 81,000 | 34,000 | 37,000 | 38,000 |
| 2.0 to 4.0 | 20,000/s arrive | 59,000 | 11,000 | 20,000 | 25,000 |

The limit is about 1.5 s: the guard's second, a probe's answer and one commit. The median request of the first 0.2 s took 1.8 s, and the slowest 1% took 4.6.

**The cause is the order, not the busiest region,** whose p99 was only 14% above the others'. The windows admit about 16,000 requests. Each client sends its oldest first, but the first clients fill the windows with their newest.
The others' oldest are refused, fall into the backlog, and wait behind everything. The backlog meanwhile takes half of the capacity for requests that are already late.

## Options

One run each, in the same set-up. The switches are in `5b0bc844`.

| Variant | Window ms | Steal, % |
| --- | --- | --- |
| As it was | 4,415 | 0.2 |
| A: requests stay outside the backlog for 1.5 s instead of 1 | 3,940 | 0.1 |
| B: the service rate is at least 45,000 requests/s. It reads about 20,000 after a heal. | 3,127 | 0.1 |
| A and B | 4,188 | 0.4 |
| C: the backlog is fixed at 1.5 s when the outage ends, and D: it gets a smaller budget | 5,906 | 5.9 |
| C and E: a request waits for an age that falls from 1.1 s, by half of the elapsed time | 2,689 | 3.3 |
| C, D and E | 2,740 | 6.4 |
| C, D and E from 0.9 s, at three quarters | 4,678 | 10.3 |
| C, D and E at 0.35 | 2,041 | 0.2 |
| C, D, E, and a service rate of at least 30,000 | 1,867 | 0.6 |

Steal varied too much to rank the rows with E. But E at a half or less cut the refusals of the first second from 27,000 to about 4,100 or fewer. In the simulator, with A and D, it took the heal from 1,878 to 1,306 ms, and the restart from 2,376 to 1,768.

**Decision: C and E** (`d2bf9778`). Age is the one order on which clients agree without a message. The cluster receives 1.5 times the offered rate, oldest first. The backlog saves no budget meanwhile.
A client without a request in flight sends one at once, and a commit within 250 ms ends the wait, so an idle cluster is not slowed for 2.2 s. The table's runs lack that second rule.

A form of D, in which only the backlog's own timely receipts double its budget, failed three updates of the simulated `collude` (`961e55a2`). B would defeat the windows on hosts that are really slow.

## Result

`d5cb8105` and `60832577` alternately, with 2 million prefixes and the corrected harness. Each cell has the window in ms, the failed updates and the steal. No run had a violation.

| Seed | `partition-half` before | After | `kill-all` before | After |
| --- | --- | --- | --- | --- |
| 1611 | Infinite; 205; 15.5% | 2,402; 0; 1.5% | 8,262; 378; 10.8% | 4,985; 0; 3.9% |
| 1612 | 7,762; 0; 8.1% | 3,574; 0; 3.5% | 7,827; 6; 7.6% | 6,975; 0; 4.6% |
| 1613 | 6,586; 0; 2.1% | **1,905**; 0; 0% | 4,899; 1; 2.4% | 2,501; 0; 0% |

The earlier code had more steal in every pair, so this table overstates the gain. Without steal, the earlier runs had 4,415 and 3,977 ms, the first with fewer prefixes. **The target was met in one of the six runs.**
The simulated restart with retrying clients now keeps the promise on its five seeds.

## What stands in the way

- **The guard** takes 1.1 s of the 2 after a heal, so a little steal is enough to miss the target.
- **Capacity after a restart.** The cluster decided only 14,000 to 20,000 requests/s in its first 1.5 s, while clients made 1,500 to 2,000 handshakes per second on the same cores. No order helps while that is below the load. We did not profile those seconds by thread.
- **The service rate** counts the wall time of small jobs, so it falls just when a heal needs it. On a host without idle time it read 1,000 to 4,000 requests/s.
- **The backlog's start.** In the runs with E, it arrived at 35,000 to 80,000 requests/s once the wait had ended, and new requests then took up to 3.2 s on noisy hosts. The final rule saves no budget for that burst, but its timeline was not recorded.
- Ten connections per client follow from nine streams. In these runs, the 1,000 clients opened at most 2,000 per second.

None of this was run at full size.
