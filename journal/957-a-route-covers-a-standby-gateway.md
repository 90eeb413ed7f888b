# A route covers the gateway of a standby route (open)

**Found by** the connector tester (a model), with fuzzers for relay and gateway. Linux refused the host's standby IPv6 default route, since a certified route covered its gateway. A later failure of the active uplink left no path.

**Cause.** Only the gateways of the active route to a source are protected.

**Fix.** None was tried, for lack of time. It would override the certified routes of gateways that carry no traffic to a source, and could not cover a route that the host has not yet added.

**Test.** `let_host_replace_standby_route_through_covered_ipv6_gateway` is an expected failure, for the relay.
