# A second reading of the gateway and the writers

## Against the RFCs' text

We compared the code with the error handling of RFC 4271, 4760 and 7606, and with RFC 1997, 4724 and 8538.

| Finding | Decision |
| --- | --- |
| A route via the receiver's own address was imported (4271, 6.3) | Filtered, unless the router shares that address |
| An UPDATE below 23 bytes had the wrong error code (4271, 6.1) | Fixed |
| A next hop of 4 bytes for IPv6 only withdrew the route (7606, 7.11) | It ends the session |
| A malformed UPDATE was not logged whole (7606, 6) | Logged, with a rate limit |
| An unknown well-known attribute withdraws the route, where 4271 resets the session | Kept: the prefixes are known, and a reset rewrites the whole table |
| Routes of a peer without graceful restart stay, and stale routes survive a second loss (4724, 4.2) | Kept, since the grace period bounds both ([423](423-bgp-error-handling.md)) |

## Other cases of known kinds

- **A full disk stopped an importing gateway,** and its export with it. Passing only withdrawals would keep every route recorded, but would leave dead next hops in the table.
  It now imports everything and rewrites its log later, as other writers do ([432](432-writes-on-a-full-disk-or-table.md)). A restart before that can orphan a route.
- **A log on a full disk ended the archiver and the gateway** without a message: the logging library reports a failed write on standard error, and panics if that fails too. That report is now off for all services.
- **FRR gives eBGP routes the distance 20,** which beats OSPF whatever the LOCAL_PREF. The manual's route map sets 200, which zebra then showed.
- **`revert --since 1m` counted from the newest view,** so after a stall it reached back by the stall's length too. It now uses the writer's clock ([430](430-the-time-of-a-write.md)).

## Fresh reads on slow links

On 4 nodes, fresh reads worked with 350 ms more delay each way, and failed with 700 ms at the connect timeout of 2 s. Raising that timeout alone gains nothing:
two handshakes and one call take 4.2 s there, and a fresh read has 4 s. Raising both delays every `unavailable` in a real partition, for a round trip that is
eight times the largest planned one. We left both, and the manual states the limit.

## Changed fault tests

`keep_routers_equal_after_reset_kill_and_partition` had replaced its session reset by a kill, and ended at a Cease, so nothing tested the recovery from a reset.
It does again. The version tags had removed the only test of a drain's second read, and the untagged entries of the ownership table. Both are back. The admission test had stopped measuring the decided rate, and a test of the load meter now does.
