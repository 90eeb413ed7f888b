# Reused ids of deleted nexthop groups

**Found** by the relay tester (a model). After a restart and a carrier loss, the kernel forwarded prefixes to another route's next hop, and no audit repaired it.

**Cause.** An id counted as free once the kernel had deleted its group, although a list and the record of installed routes still named it. After a restart, allocation begins among the adopted ids, so one list got another's old id, and both then rewrote one group.

**Fix.** The id of a deleted group stays reserved until the next garbage collection, which runs only when every route has its list's action. That also covers the wrap-around of ids, which starting above the highest id would not. A starting relay lists groups before routes, so no listed route names a free id. No cost was expected, and none was measured.

**Tests.** `keep_next_hops_of_each_route_when_kernel_deletes_adopted_groups`. Before the fix, the kernel used 10.0.1.2 for the route through 10.0.1.18.
