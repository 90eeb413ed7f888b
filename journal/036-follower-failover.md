# When a relay leaves its source, and how it loads a table

**Problem.** A silent source may be lying, or may be honest in a region without a quorum. The options were reasoned about, and the chosen one is tested
against forged, silent, stale and interrupted sources.

- A silence timeout makes every relay of a cut-off region reconnect in a loop for hours.
- Heartbeats are free for a liar to send.
- Two subscriptions double the fan-out cost.
- Chosen: a source is behind only if another shows a valid certificate that it does not deliver within 400 ms. The view's age only triggers the
  comparison, so a wrong clock costs probes or time, never a wrong move. The 400 ms double after each move without progress; otherwise a large delta
  on a slow link would never arrive.

**A root does not cover the whole delta.** A forged record that loses the join leaves the root unchanged. A relay that forwarded received deltas would pass
such records on, so the follower outputs the diff of its two verified tables instead.

**Transfers** fetch 32 key ranges in parallel, and keep verified chunks apart from the unverified deltas that arrive meanwhile. After a failure only the
deltas are discarded, and the next source sends the rest. That progress is not on disk. A source that answers each chunk just inside the 10 s timeout can
prolong a transfer: there is no comparison during one.

**Measured** once, with `edge_benchmark relay` on 8 cores at load average 57, so the times mostly show waiting for a core. 2 million prefixes, 4,096 routes,
20,000 updates/s, loopback, no consensus:

| | |
| --- | --- |
| Empty relay: load, verify and store | 4.64 s, 21.8 MB of chunks |
| From a view's creation to its install | p50 111 ms, p99 180 ms |
| Burst of 250,000 reroutes | 1.78 s |
| Lookups of random prefixes, single and batched (wall time) | 0.29 and 1.15 million/s |
| Restart from disk | 9.37 s, on one thread |
