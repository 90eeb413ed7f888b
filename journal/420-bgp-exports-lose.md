# An exported route must lose to its source

Exports had LOCAL_PREF 100 and an empty AS path, so they beat the eBGP routes that they were copied from. With two route reflectors, gateways imported each
other's exports: a discard route became a forwarding route, backups were lost, and one constant route caused 160 changes in 30 s.

Two things are needed. An importer must recognize an export. The export must also lose: otherwise the router replaces the source by the marked copy, the
importer takes that for a withdrawal, the copy disappears, and the source returns.

| Option | Result |
| --- | --- |
| A standard community as the mark | Every 16-bit value may already be in use in the operator's network |
| A large community derived from the cluster id | Router policies in the manual could not name it |
| A fixed large community (chosen) | Lost on a router that sends no communities |
| Keep the earlier route when a marked one replaces it | No oscillation, but a router falls back to the copy when the source is withdrawn, so the route would stay forever |
| LOCAL_PREF 50 | Beats backup routes with a lower value |
| LOCAL_PREF 0 (chosen) | Ties with a source in graceful shutdown (RFC 8326), and then wins by its empty AS path |
| An AS path of length 20 (also chosen) | Loses that tie, and loses over eBGP, which has no LOCAL_PREF. Over iBGP it holds a private AS, which is a second mark that no router drops by default. |

The rejected options were reasoned through, not run. The reflector test uses a source with LOCAL_PREF 0, and counts exactly two certified updates.

A route with NO_EXPORT is not imported, because an entry has no room for the community and any gateway may have an eBGP peer. Discard routes are the exception:
RFC 7999 has routers add NO_EXPORT to them, so refusing those would disable `--accept-blackhole`.
