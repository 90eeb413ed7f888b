# Gateways that answer no neighbor request

**Problem.** A dead next hop behind a switch kept its traffic unless a probe was configured, although the kernel had marked its neighbor entry as failed.

Mirroring the kernel's state would oscillate. After the failover no packet asks for the gateway, so the entry stays failed for good, or is evicted and looks new. So a gateway counts as failed
until it answers, and the relay must make the kernel ask.

| Way to ask | Objection |
| --- | --- |
| A managed entry (`NTF_EXT_MANAGED`) | Outlives the relay, and needs a newer kernel than its groups do. |
| A UDP datagram to the gateway | Follows the routing table, in which the relay's own routes may cover the gateway. |
| `NTF_USE` once a second | Chosen. Entries that are already managed are skipped. |

- The key is the gateway, not the next hop, so recursive next hops are covered, and a multipath host route moves to its next path.
- Only gateways of routes and pins are published. Otherwise each address of a scanned subnet would update all lists and be probed for good.
- A probed entry is incomplete most of the time, so a starting relay takes incomplete for failed. A working gateway corrects that with its answer.
- A pin leaves a failed gateway only after 5 s without a view. Its alternative is a certified route, which is what the pin protects against.

The test of eight gateways sent packets to one that did not exist and later expected a failback to it. It timed out, correctly, and now gives its gateways neighbor entries.
