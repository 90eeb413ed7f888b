# Scheduling peers on the protocol thread

**Problem.** One thread verifies signatures and hashes the table. A message costs from microseconds to milliseconds, and a flooding peer picks the
expensive ones. The options below were reasoned about; unit tests check the chosen order.

| Option | Flaw |
| --- | --- |
| One FIFO | A vote waits for the whole flood |
| Round robin by message or by bytes | 39 messages that each need a 1.5 ms pairing put 58 ms before every honest message |
| Fair queueing by processing time | An aggregator whose batch took 3 ms waits 39 × 3 ms for its next turn |
| **The same, with credit, a proposer weight and free progress** | Chosen |

- An idle peer accumulates up to 20 ms of credit. Each of 39 flooding peers gets at most 2.6% of the thread, so a peer that uses less always goes first,
  and waits only for the event in progress.
- The proposer's weight equals the node count. Against 39 flooding peers at 120 nodes it gets 75%, and a flooding proposer leaves the others half.
- An event that yields a log record (a vote, an adoption, a term) is not charged. The batch that completes a proposal may come from any peer, and
  that peer did not cause the cost. This avoids teaching the driver about aggregators.

`Synced` releases votes, so it passes everything, and consecutive ones merge. Other local events come next. A due timer runs before any queued event,
but then yields for as long as it ran (at most 2 ms), so a proposer whose timer is always due still reads its votes.

**Limit.** The scheduler is work-conserving: a flood uses all idle time of the thread until the protocol's quotas ban the peer. That is harmless with a core per
node, but not when 120 nodes share a machine. A hard cap per peer would need to be about 0.25% there, which an honest ingress exceeds during an import.
