# A next hop that is the router itself (CN10)

**Found by** the connector tester (a model). A gateway exported an IPv6 route through the router's own address, which BIRD selected as unreachable.

**Cause.** It compared next hops only with `--peer`.

**Fix.** On the router's host, it leaves out every route through an address that the kernel delivers locally, and follows changes of those addresses each second.

**What remains.** On another host, as in the tester's script, BGP does not tell the router's other addresses. Such a next hop looks like that of any neighbor, which must be announced. The manual had claimed more, and is corrected.

**Test.** `announce_no_route_through_any_address_of_local_router`.
