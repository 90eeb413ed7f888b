# A gateway owns a route, not a signature

The first rule ([381](381-bgp-ownership.md)) followed events: a new announcement replaced anything, and a route was the gateway's only under its own operator id.
So a backup replaced the primary, a flap replaced an operator's discard route, and a revert or a new key orphaned routes.

**Replacing.** The rule now reads only the present state: another writer's route yields only to a strictly lower metric. Remembering that "someone has replaced my
route" was dropped, because a primary that loses a race with its backup must write again. The price is that an override with a higher metric does not last.

Checking the view is not enough. A gateway that is cut off does not see a new discard route, and its request had the later timestamp. Every change now takes the
lowest version above the entry that it was decided for, which makes it lose to any command since then.

**Owning.**

| Option | Fault |
| --- | --- |
| Every route that equals the router's | Withdraws an operator's static route that was there first |
| Every route that the gateway ever wrote for the prefix | After a failover from A to B and back, an operator's move to B is undone, or withdrawn with A |
| Only the last route that it wrote | The leaked-key runbook also reverts the gateway's own changes, and the restored older route then blocks the current one |
| The last route, and earlier ones while the last was written with a replaced key (chosen) | An operator who adds that very route again does not take it over |

A claim stays while another writer's route is in the table, so a revert that comes after the router's withdrawal is withdrawn too.

**Drains.** The first idea was to respect a foreign withdrawal until the router announces again. But a gateway skips views. "My route, then a withdrawal" can
also be a primary that came and went, or a second gateway with the same key, and respecting those loses the prefix for good. So the router stays the authority,
and only `route drain` can report that its withdrawal did not last.
