# The preference of IPv6 routers (CN4)

**Found by** the connector tester (a model). Two routers advertised a default route. The host used the one with the high preference, and the pin the other, which did not reach the nodes.

**Cause.** The relay ordered the host's routes by metric alone.

**Fix.** A lookup orders routes of one metric by `RTA_PREF`, for pins and for recursive next hops. The stored order stays the kernel's, which decides what a replacement removes.

**Test.** `keep_path_through_preferred_ipv6_router`. Its first form used `ip route append`, which Linux joined to one multipath route, so it uses nexthop objects.
