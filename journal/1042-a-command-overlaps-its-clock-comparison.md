# A command overlaps its clock comparison with its write

**Problem.** `route add` took 440 ms at 16 nodes. About 200 ms went to a quorum's clocks, over new connections, before anything was signed.

A version that is too low can be signed again. One that is too high cannot be taken back.

| Option | Verdict |
| --- | --- |
| Sign the certificate's timestamp, which is a lower bound | An earlier write of the last 300 ms would win, even with perfect clocks |
| Let the nearest node report the cluster's median | Nothing would catch a faulty node that confirms a wrong clock |
| Store the comparison in `state_directory` | Helps only repeated commands |
| **Sign the local time if the nearest node and its certificate confirm it, and correct afterwards** | Chosen |

The nearest node may share the client's time server. Its certificate's timestamp was checked by a quorum, and must be within 500 ms. The certificate is itself at least one commit old, so the local clock is at most
about 350 ms ahead, or 850 ms under a faulty proposer. If the quorum shows a lead, the command waits until the nodes' time has passed its version.

So a write that starts after the command has ended wins, and so does a cancellation 2 s after its issue. The change is that a site whose clocks all lead by 10 to 350 ms can outrank a command that starts while its own runs.
Before, that needed a lead within the comparison's round trip.

**Measured** with 25 alternating commands of each program on one testnet of 16 nodes, on a host with a load average of 130 and 16% steal: 475 to 567 ms with a median of 526 before, and 281 to 412 with
a median of **329** after. The aim of 250 ms has not been measured on a quiet host.
