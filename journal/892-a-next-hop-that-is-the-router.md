# A next hop that is the router itself (CN10)

**Found by** the connector tester (a model). A gateway exported an IPv6 route through the router's own address, which BIRD selected as unreachable.

**Cause.** It compared next hops only with `--peer`.

**Fix.** On the router's host, it leaves out every route through an address that the kernel delivers locally, and follows changes of those addresses each second.

**What remains.** On another host, as in the tester's script, BGP does not tell the router's other addresses. Such a next hop looks like that of any neighbor, which must be announced. The manual had claimed more, and is corrected.

| Other evidence | Why it does not decide |
| --- | --- |
| The link-layer address equals the peer's | Measured with proxy ARP: the peer, its second address and a next hop behind it all had one link-layer address. A valid route would be left out. An address of another link has no entry at all. |
| The BGP identifier | It need not be an address, and is never an IPv6 one, as in the tester's case. |
| The next hops of the router's announcements | Its own address looks like that of a third party. |

**Tests.** `announce_no_route_through_any_address_of_local_router`. `announce_no_route_through_other_address_of_remote_router` is an expected failure.
