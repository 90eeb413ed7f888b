# Uneven machines in the simulator, and why a rewrite failed

**Problem.** The simulator gave Bulk a window of 372 ms at 120 nodes. Real machines gave the other operators 1,223 ms, and failed 750,000 updates of the rewrite (entry 1160).

**The model.** With `--steal-percent`, each machine stops in exponential bursts of 25 ms on average. The shares follow the 40 measured hosts: 8% at the median, 30% at the ninth decile and 38% at the worst.
The burst length is an estimate, since the hosts report only totals. A whole node stops at once, where a hypervisor stops single cores.

| Seed 1 | Equal machines | `--steal-percent 38` | Real machines |
| --- | --- | --- | --- |
| Bulk at 120 nodes: the others' window, ms | 372 | 814 | 1,223 |
| The rewrite's updates per second | 174,000 | 129,000 | About 80,000 |

The simulator still has no subscribers, and its nodes share no cores.

**Why the updates failed.** They did wait. The real run's receipts show a steady 80,000 updates/s against 200,000 offered, so the backlog outgrew the replay's deadline of 10 s. The client serves new requests before a backlog, so the
oldest ones failed. That rate is seven streams with one request of 10,000 updates each, at 0.85 s per request.

The admission window is the cost that was decided in 650 ms. A large request takes a lane, and on busy hosts needs longer than that without any queue. So the window never grew beyond one request.

| 48 nodes of one core, 2,000 requests/s, `--steal-percent 60` | Rewrite, updates/s | The others' window, ms |
| --- | --- | --- |
| Before | 138,747 | 686 |
| A target of 7 Δ for the lane's window | 138,707 | 724 |
| **A large request's decision counts twice.** Chosen. | 184,615 | 950 |
| Both | 180,180 | 844 |

These are single runs. The others pay for the faster rewrite, since those nodes are saturated at about 180,000 updates/s. An unlimited rewrite gives them 982 ms instead of 706.

**Wrong guess:** that the lane's window was the limit. A trace showed its queue empty throughout.
