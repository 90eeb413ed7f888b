# Counting voters, not reachable nodes

**Problem.** With 3 of 16 nodes down and 3 restarted on empty disks, writes stopped while the margin said +2. A node knew only that its peers answered.

| Option | Assessment; only the last was built |
| --- | --- |
| Count the signers of recent certificates | A certificate closes at about q signers, and there is none during an outage. |
| Poll each peer's `Monitor` service | n² more connections, on other paths than votes take. |
| **Role and seal in each heartbeat** | Two bytes. A faulty node can lie about itself, as it can about being reachable. |

Heartbeats are not forwarded, so the state of a node behind a cut link is unknown. Always counting it would repeat the fault, and never counting it would report a lost quorum
while writes succeed. It counts while certificates are fresh.

`curlew status` computes the remedy itself, from the median state of each node. If it printed a node's text, one faulty node could advise a forced recovery.

The empty gRPC health service follows write readiness: read readiness stays true in every outage. Readers ask for `curlew.v1.Views`.

**Checked** on 16 nodes in headless Chromium: with 4 down and 3 lost, the page and `status` show -2 and name the region. With 6 lost, `status` and `/ready/write` name the forced recovery.
