# A pin narrowed a multipath route (CN1)

**Found by** the connector tester (a model). A host had two uplinks and `rp_filter=1`. Its pin named only the first, so the kernel dropped the nodes' answers on the second.

**Cause.** The pin repeated the path that the resolver selects, not the route.

**Fix.** It repeats all working paths of that route, nexthop group or IPv6 multipath route, and each gateway gets its own pin. The paths have equal weights in the pin.

**A regression.** The reviewer of these fixes (a model) found that trials still skipped the first gateway, although the flow could be on another. They now include it (`try_certified_path_through_first_gateway_of_multipath_pin`).

**Test.** `keep_all_paths_of_multipath_host_route`.
