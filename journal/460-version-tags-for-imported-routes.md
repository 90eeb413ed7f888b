# Showing in the table that a route is imported

Two faults remained after [421](421-bgp-ownership-by-route.md), both because an entry does not say what kind of program wrote it.

- `drain` waited 2 s for a gateway to restore its withdrawal. With a stopped gateway it exited 0, and the next hop came back later.
- `revert --since` also undoes what routers did in that period. The gateway took the restored routes for an operator's, so every prefix that had moved or
  disappeared kept its old route for good, and `revert` exited 0.

| Option | Objection |
| --- | --- |
| Wait longer | No delay covers a stopped gateway. |
| Let the gateway respect a drain's tombstone | It skips views, so it cannot tell that from another gateway's withdrawal. A flap would end the drain anyway. |
| A flag on the operator in the cluster file | Unsafe by default, and one key may serve a gateway and commands. |
| A field in the entry | A new signed format for every node, relay and client. |
| Take a small version for a gateway's | It is large once a command has written the prefix, and a drain in a new epoch writes 0. |
| Reserve one bit of the version | Half of all existing entries would have it. |
| Reserve two remainders of 1,000 (chosen) | One version in 500 of an older writer looks tagged. That costs a needless exit code 8, and no gateway touches a route that it never wrote. |

A tag raises a version by less than 1 ms, the resolution of other writers' times. Two tags are needed: if a restored route had the gateway's own, a gateway
would take another one's route for an earlier route of its own, and the two would replace each other forever.

We considered leaving imported routes out of a drain. That avoids a short gap, but a dead gateway's routes are just those that need draining.

A route that a gateway holds back behind another writer's is in no view, so no rule over the table finds it. The second read after 2 s stays for that case,
and misses it while that gateway is stopped.

## After a tombstone collection

A gateway drops its claim when a prefix has no entry, so a route that `revert` restored after that stayed for good.

| Option | Objection |
| --- | --- |
| Keep claims forever | A collection would no longer free the gateway's memory and log after a route leak. Any limit brings the fault back. |
| Withdraw every restored route that the router lacks | It may be another gateway's. |
| Leave the prefix as it is | The route to undo may be an attacker's. |
| Let `revert` withdraw the prefix (chosen) | A prefix that the router announces has no route until its gateway writes again. |

The archiver can miss the view without the entry, so every prefix that differs between the two views around a collection counts as removed.
An older writer's route can look tagged, so `revert` lists these routes for `route import` and exits with 8.

## The lowest version was not the lowest rank

A gateway that was cut off during an epoch change learned the new epoch when it signed, and its version 0 then outranked a discard route that it had never seen.
The new test reproduced that in its first run. A change that is derived from a view now takes that view's epoch, in `drain` and `revert` too.
