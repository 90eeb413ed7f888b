# A lost subnet hid a connected one

**Found** by the tester of the relay fixes (a model). After a host moved from a /25 on a disabled link to a /24 on another, next hops in the /25 and link-local ones stayed unresolved. A regression of the fix in 525.

**Cause.** A failed link's lost subnets counted exactly like configured ones.

**Fix.** A lost subnet is forgotten once a working link's subnet covers it, and only configured addresses select the link of an unknown link-local next hop. It has no known cost.

**Tests.** `forget_lost_subnet_that_working_link_covers`, `resolve_link_local_next_hop_on_only_link_with_address`.
