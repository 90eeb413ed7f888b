# Requests stayed on the streams of an ended epoch

**Found by** a trace of 26 of the 1,000 clients through `matrix epoch` (entry 693). Thirteen kept the old epoch's driver for 2 to 3 s after they knew the new epoch.

**Cause.** That driver ended only once all its streams had failed, and it reconnected one every 300 ms, also to replaced nodes. So two drivers failed over at once. The old one
searched all 16 nodes, and then handed over requests whose deadlines had nearly passed. Each also slept 100 ms first, behind newer requests.

**Fix.** A driver of an ended epoch ends at its first demoted stream, before it opens another. Its requests move at once.
Cost: a receipt that a late node of the old epoch still holds is dropped, and the request is submitted again.

| `epoch`, 16 nodes, 1,000 clients | Window before, ms (steal) | After |
| --- | --- | --- |
| 4,000 requests/s | 2,642 (20%), 1,966 (2%) | 1,611 (14%) |
| Peak | 3,396 (1%), 3,434 (0.3%), 4,178 (4%) | 2,979 failed updates (10%) |

**Not fixed at the peak.** The traces show why: the clients' events arrive in bursts 400 ms apart, because their handshakes and hedges fill the harness's threads.

**Not kept.** Starting the new driver as if the cluster were slow cut the hedges from 8,636 to 1,963 per second at 4,000 requests/s, but the window only to 1,538 ms (21% steal).
At Peak it failed 1,930 updates (13%).

**Tests.** `leave_failover_to_driver_of_newest_epoch` failed without the fix.
The simulator shows the open part once the clients' cores are scaled down with the load: windows of 2,760 to 3,314 ms for seeds 1 to 3, against 260 ms without the epoch change.
`keep_latency_promise_while_busy_clients_reconnect_in_new_epoch` is an expected failure.
