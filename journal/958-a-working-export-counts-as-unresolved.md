# A working export counted as unresolved

**Found by** the reviewer of entry 951 (a model), with BIRD. The first two cases are regressions of that fix.

| Case | Result |
| --- | --- |
| The uplink of an export that is the only path to the nodes flaps, and the table has a copy of the route to its next hop | The export stayed withheld, and the gateway cut off. |
| One node matches the router's own `unreachable` aggregate | A working exported default route was withdrawn. |
| Only the kernel has a route to the export's next hop | The unresolved export still hid the default route. |

**Cause.** The gateway guessed the daemon's resolution from the kernel's route to the next hop, and kept a mark until that guess changed.

**Fix.** The guess and the lasting mark are gone. While a protected address is unreachable and an export covers it, the gateway dumps the kernel's routes. It withholds the `unreachable` routes of the daemon that it exports,
and only if a forwarding route with a carrier is next in the same table. An export that hides nothing stays announced, and forwards as soon as it resolves.

**Cost.** One dump a second in that state, or fewer, so that dumps take at most a tenth of the time. It was not measured with a full table. A route that is hidden in another table is not seen.
By the code, if the daemon has its own `unreachable` route for exactly the export's prefix, above a forwarding one, the unused export is withdrawn and announced in turn.

**Tests.** `keep_unresolved_export_that_hides_no_route_to_node`. `split_unresolved_export_that_hides_remaining_route_to_node` now has the third case's kernel route and a carrier on its default route, and no longer expects the withdrawal of an export that hides nothing.
