# A recursive next hop kept an IPv6 gateway that had left its link

**Found by** the connector tester (a model), in several runs of a fuzzer. After the gateway's subnet was deleted, the relay kept forwarding to that gateway, where the manual promises the next path.

**Cause.** The relay marks every global IPv6 gateway as `onlink`, and did so before the check of entry 525, which accepts any such path.

**Fix.** For a next hop the check comes first. It now also accepts an IPv6 route without a gateway as a link route, since IPv6 has no scope. Otherwise a host whose gateway is outside the subnet of its address would resolve nothing.
A pin keeps such a path: Linux still sends the host's own packets through it.

**Tests.** `skip_ipv6_gateway_that_has_left_its_link`, `keep_host_path_through_ipv6_gateway_that_has_left_its_link`.
