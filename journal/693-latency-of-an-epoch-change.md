# The latency of an epoch change (partly open)

**Found by** the matrix: `epoch` had a window of 2,253 ms at Peak (559). Four more runs on 32 vCPUs, with 3 to 8% steal, had 3,434 to 9,421 ms at Peak, and 3,789 ms at 2,000 requests/s.

**Where the time goes**, from one node's log of the last run:

| After the seal | Step |
| --- | --- |
| 0.49 s | Entered the epoch. Seal, store and file each took the coordinator one round trip of 190 ms. |
| 0.90 s | Links to a quorum |
| 1.02 s | First term. The commit gap was 1,120 ms. |

We found no fixed wait of weight in it. The window is what follows: all clients reconnect and hedge while the backlog drains. One run at Peak opened 5,400 connections in 2 s, and hedged up to 37,560 requests/s.

**One bug, fixed.** The light run ended with 9,907 open connections and 23,989 connection errors in the proxy, and some requests waited 9 s. A client's driver of the old epoch ended only if it had a request that no node took.
An idle one reconnected its seven streams beside those of the new epoch. It now also ends when it is idle, at no cost. That these connections caused the errors is an inference.

**Open.** The reconnections remain. Keeping connections across epochs needs a server that changes its credentials and members under them (131). The simulator does not reproduce the excess: `simulate-load epoch --duration-s 12` gives 1,918 ms at Peak. It replaces no member, and has no fetch of the cluster file.

**Tests.** `end_idle_driver_of_ended_epoch` failed before the fix. `keep_latency_promise_through_epoch_change` and its `_at_peak` variant pass in simulated time, so they only guard against regressions.
