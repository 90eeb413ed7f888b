# The path to the sources

**Problem.** One certified route that covered the nodes cut a relay off, so the withdrawal never arrived. A restart installed it again from disk. The options were reasoned about.

| Option | Objection |
| --- | --- |
| Do not install a covering route | It forbids a default route, and any aggregate that holds a node. |
| Mark the relay's sockets, and add a policy rule | With the relay in `main`, no table holds only the host's routes. Name resolution has no mark. |
| Remove the routes after a timeout | An outage of the cluster would then stop forwarding everywhere. |
| **A host route per covered source, with the host's own path** | Other traffic to these few addresses also ignores the certified route. |

Coverage counts the routes in the kernel as well as the view. That repairs a relay that starts with wrong routes and no view, and removes a pin only after the route that it guards against.

A pin to a dead gateway would be worse than none. So without a working host path the pin takes a certified path, keeps it through route changes, and tries the next after 30 s without a view.
A host gateway that fails silently, with carrier and with no probe, still holds the pin: from the relay it looks the same as an outage of the cluster.
