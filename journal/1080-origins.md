# Origins, leases and drains

**Problem.** With one entry per prefix, the last writer wins, and a dead site keeps its traffic. In a trial with two sites and 250,000 prefixes, every packet was lost until a manual change after 175 s.

**Decision.** The table keeps one candidate per prefix and origin, and readers select among them with a pure function of the view ([manual](../docs/origins.md)). Leases, ticks and drains are ordinary entries,
so the acceptor and the validity rules did not change. A per-origin floor that clears an origin in one write was rejected: one small request would rebuild every table, and receipts, deltas and `revert` assume that no key vanishes.

## What changed between the paper design and the code

| Subject | Design | Code | Why |
| --- | --- | --- | --- |
| Keys | (prefix, origin) | `default` keeps its key range. The other origins share a second one, ordered by prefix and then origin. | Old bytes and roots stay, and two paths prove all candidates, for any number of origins. |
| Origin ids | Never reused | The cluster file has `max_origin_id`. | A node must check that rule from two consecutive files. |
| The epoch's starting clock | Unspecified | `starting_lease_clock_ms`, derived like `starting_root`. Ticks are keyed by node index, and count only in their epoch. | A reader needs only its epoch's file, and ticks of removed nodes neither count nor pile up. |
| Rule 3 | Stale and drained candidates go last | Drained, then stale, then without a next hop | A site in maintenance that still renews is more likely to forward than a dead one. |
| A drained next hop | Avoided | Removed also from the backups, unless nothing else remains. A drained replacement is dropped. | A health check must not fail over to it. |
| Late ticks | Carried like boot records | Broadcast once the oldest undecided one is 1.5 s old | With the boot record's 300 ms, ordinary wide-area latency would make all nodes broadcast twice a second. |
| Renewals | One slot per origin | Their own author, with 20 a second per origin, and their own share of an ingress's window | Two writers can share an origin, and an import cannot use up their limit. |
| `lease_s` | Default 10 | At least 3, or 0 for none | The clock advances in steps of 0.5 s, and may lead by 1 s. |
| The selected table | Unspecified | Computed when it is read | A second table would double a relay's memory, and a drain would rewrite it. |
| `origin renew` | One command | Once, or with `--repeat`. `route stream` does not renew. | A pipe that is still open does not show that its site forwards. |
| Rule 5 | For the longest match | Watches, router exports and gateways withdraw such a prefix. `route get` shows it with its state. | Their consumers do a plain longest match. |
| Gateways | One per origin | Two of one router may share it. Each undoes another writer's change after 2 to 4 s, and one without a session yields to a renewing one. | Otherwise each would undo what the other has received first. |
| New clusters | Format 3 | Format 2, unless they use origins | Earlier relays can follow them. |

The gateway's importer for an origin is new code, under half the size of the old one with its log. It owns the whole origin, so it needs no record of what it wrote. The old importer runs beside it only to withdraw what its log claims in `default`.

## Cost

`cargo bench -p curlew-table -- stream delta lookup`, 2 million entries without origins, on an idle EPYC machine with no steal time. Medians of four alternating runs:

| | Format 2 | Format 3 |
| --- | --- | --- |
| Resident bytes per entry | 71.1 | 71.2 |
| Join, µs per update | 1.79 | 1.76 |
| Longest matches in the trie, million/s | 1.22 | 1.23 |
| Longest matches in a relay's index, million/s | 13.1 | 13.3 |
| Bytes per update in a delta of 400 | 15.8 | 15.8 |

`cargo bench -p curlew-types` drains one origin of 500,000 prefixes with two candidates each. Finding the prefixes that enter or leave the longest match takes 52 ms, and updating the lookup index 154 ms. A next hop costs the same.

## Two sites

Two BIRD routers announced the same 500,000 prefixes, each through its gateway, to four nodes with leases of 3 s. One relay fed a kernel, through which a datagram went every 20 ms.
It was a development build on a machine with a load of 80 to 170 on 32 cores, and 2% steal time.

| Event | Trials | Time until the kernel had moved all routes |
| --- | --- | --- |
| A drain or an undrain, of the origin or of its next hop | 20 | 16 to 56 ms after the command, which took 0.38 to 0.47 s. No datagram was lost. |
| The primary's router and gateway are killed | 7 | 2.0 to 2.8 s in six, at most 60 ms after a node showed the expiry. One took 7.4 s, although the node showed it after 2.3 s. That run did not sample the relay, so the cause is unknown. |
| They restart | 7 | 7.5 to 9.0 s, mostly for the router's 500,000 announcements. The gateway submitted no route. |
| The gateway's region is cut off | 2 | 2.4 and 2.7 s |
| The cut heals | 2 | 3.5 s, and 6.4 s with the doubled hold-down |
| The router's link goes down, with a probe | 2 | 0.75 and 0.78 s |
| The same without a probe | 1 | Not within 30 s: the gateway ran on another host, and renewed within the hold time of 90 s. |

The kernel deleted no route in any trial.

## Left open

- The candidates of a removed origin are never collected.
- A drain that ended without a receipt is not recorded in `state_directory`. A later command outranks it by the nodes' time alone.
