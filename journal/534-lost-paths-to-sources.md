# Six ways to lose the path to the sources

**Found** by the relay tester (a model). In each, a certified route covered a source, and no later view arrived.

**Cause.** A pin was an incomplete copy of the host's path, and its memory was the kernel route itself.

**Fix.** By case:

| Case | Change |
| --- | --- |
| `nhid N src A`, `mtu`, `advmss` or an encapsulation was dropped | The pin repeats them. Through an encapsulating nexthop object it repeats only the object. |
| A carrier loss or health report deleted the pin, and with it its paths | Remembered paths keep an address pinned. A gateway that is reported as down is the last choice. |
| A restart swept the pin of a name that had not resolved; a reboot lost all pins | The new file `pins` (format `CURLEWPN`, version 1) holds the paths by link name. Its addresses count as sources until every name has resolved. |
| Linux merges `local` and `main` | A source inside a local prefix gets a pin of type `local`. |
| A `dport` rule selected the path | Rules are matched against each source's protocol and port. |
| The host's gateway answered ARP and forwarded nothing | After each 30 s without a view, the pin of a source that does not answer tries a certified path for 10 s, and keeps it while it is subscribed through it. |

The last costs up to 10 s if a source returns while a wrong route is being tried. A first version moved every pin, which would have diverted working paths whenever the cluster lacked a quorum.
With stored paths, a new route waited behind all older ones, and an existing test took 60 s instead of 30 s. New paths are now tried first.

**Tests.** `tests/edge/pins.rs` of `curlew-edge` has one for each case.
