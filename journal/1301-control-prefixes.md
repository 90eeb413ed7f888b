# Control prefixes

**Problem.** Relays ([302](302-pins.md)) and gateways ([422](422-bgp-path-to-nodes.md)) each inferred which routes their connections depend on: policy rules, former next hops, chains of tunnels, and which kernel route was an export.
A relay then copied the host's route, with every attribute. Most of their bugs were an incomplete copy or a missed dependency, and nine were open.

## How to keep control traffic out of the certified routes

| Option | Assessment; only the last was built |
| --- | --- |
| Mark the relay's sockets, with a rule | Reverse-path filters, ARP, name resolution and most tunnels' outer packets have no mark. It needs a table beside `main`. |
| Certified routes only for forwarded packets (`not iif lo`) | Complete, but a host's own traffic must use them too. |
| A table of its own, behind `lookup main suppress_prefixlength 0` | It refuses `--kernel-table 254`, the usual set-up. Every route of the host then beats a more specific certified one, so a discard route inside a BGP route silently does nothing. |
| A management VRF | Complete, and it needs no code, but it cannot be a default. |
| **Install no route that outranks the host's own to a control prefix** | The kernel routes that traffic as if the relay did not exist, so nothing is copied and no rule is interpreted. Gateways already split routes, so both use one function. |

A covering route is replaced by the subnets around the control prefix. Those are longer than the route, and could take traffic from a route of the host in between. Such a route always covers the control prefix, so one walk down the control prefixes finds it.
A test compares the forwarding of 3,000 random tables with and without the function.

The set of control prefixes is no longer closed under dependency. It has the sources, the gateways of all routes that cover one, and what the operator names. Where that may be too little, the program refuses to start.

## The two designs on the old tests

The old design is the parent of the commit that adds this entry. I ran its 30 tests of pins and the 27 fault scripts with a kernel table or an export unchanged against the new one.

| Case | Old | New |
| --- | --- | --- |
| Source address, MTU, multipath, policy rules, name servers, probes, a silent gateway | Works | Works. Three scripts and three tests looked for the pin or the whole route, and were adapted. |
| A VXLAN or GRE link that names its endpoint; an encapsulating route | Works | Refused; works with `--control-prefix` |
| A forwarding database, a bridge's port, IPsec | Cut off | Refused; works with `--control-prefix`. WireGuard takes the same branch, but this kernel lacks it. |
| A bridge with a tunnel port that leads to no source | Works | Refused until the option is given |
| A covered IPv6 gateway after a link restart; of a standby route | The host cannot add its route | Works |
| The host deletes its route to the sources | The pin keeps the deleted path, also across a reboot | A certified path, which outlasts a wrong route and a reboot |
| A gateway on the router's host | Exports covering routes by itself | Refused without `--control-prefix`, and withholds them without `--node-route` |
| An export is the gateway's only path to the nodes | Works, until that route is wrong | Withheld |
| A recursive next hop; a displaced default route; the three regressions of [972](972-regressions-of-withheld-exports.md) | Open | Pass, or their code is gone |

The displaced default route returns if `--node-route` names a route that the router can lose. The manual says so. The product lost 1,217 lines.

**Kept:** the certified path for a source that the host does not reach. It is not part of the rule, but promise E5 states it. It first had no file, so a reboot beside a wrong route lost the path; a second reading objected, and its gateway is now stored.
**Wrong guess:** that connected subnets could be control prefixes as a whole. That is simpler than following gateways, but a host in a flat 10.0.0.0/8 would lose every certified route in it.
