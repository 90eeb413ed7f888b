# Next hops that cannot work

**Found** by the relay tester (a model). Lookups called a next hop healthy while the kernel refused it, or while its link was disabled, and the backup stayed unused.

**Cause.** The resolver applied fewer conditions than Linux does.

**Fix.** Each has its condition now.

| Case | Change |
| --- | --- |
| A host route's gateway has left its link | A path needs a link route or subnet for its gateway, as pins already did. |
| A device route of global scope with `src` | The gateway gets `onlink`. |
| The host's own link-local address, or a link without IPv6 | Unresolved |
| A disabled link loses its IPv6 addresses | A failed link keeps its subnets until it works or is deleted. A relay that starts later cannot know them. |
| The relay's own multipath route has a dead path | The audit first writes all such routes without it, since Linux shares a dead path list among equal routes, and then restores it. |

A recursive next hop costs one more route lookup, which was not timed. A refusal for any other reason still reaches only `last_error`, not the resolver.

**Tests.** `skip_gateway_that_has_left_its_link`, `resolve_through_device_route_of_global_scope`, `avoid_own_link_local_address`, `avoid_ipv6_subnet_of_disabled_link`, `rewrite_own_multipath_routes_with_dead_path`.
