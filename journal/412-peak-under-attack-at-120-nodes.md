# 412: The new progress rules at 120 nodes

**Question, written before the runs.** At 16 nodes an announcement costs 15 messages, and at 120 it costs 119, on hosts that carry about 50,000 datagrams per second. Entry 262 shows that one
host cannot predict this. Do honest successors keep their terms at 120 nodes with the decaying deadline and own complaints, and does the run with `mixed`, a cut and a power loss recover?
120 nodes need about 100 cores at Peak, so the smallest cluster is that of entry 262: 24 machines of 8 cores, and one client machine per region.
