# Bulk import and router exports

**Import.** 2 million routes in 15 s need about 50,000 updates in flight, and a fixed window of that size would bury a slow cluster. Requests hold 2,000
updates. The window grows by one per receipt under 600 ms, up to 64, shrinks by one per slower receipt, and halves once per round of refusals.

- Skipping rows that equal the table was rejected for plain import: compared with a cut-off region's stale view, an import would succeed without
  taking effect. `--replace` does submit only differences, so it requires a view under 3 s old.
- Scopes are checked before anything is sent, by running the nodes' own validation on locally signed requests, so the rule exists once.

**Measured**, 16 nodes, development build, 8 cores. Files of 942, 1,297 and 6,146 updates took 0.46, 0.56 and 0.99 s at load average 60. The RIS table of
536,844 routes took 88 s at load average 100, with 40 term changes, and its export had the reference count and samples. The client used 4.7 s of CPU, parsing included. The nodes were starved,
so this says nothing about the target, but it showed a wrong guess: slow receipts never shrank the window below 8 requests, so the client kept 16,000 updates in
flight on a cluster that managed 6,000 per second. The floor is now 2. That change's own gain has not been measured.

**Exports.** A passing configuration check proves less than expected. Tried with BIRD 2.0.12 (`bird -p`), FRR 8.4.4 (`vtysh -C`) and `ip -batch` in a network namespace:

| Input | Result | Export |
| --- | --- | --- |
| FRR, IPv4 prefix with an IPv6 next hop | Accepted, but FRR's grammar allows only an interface name there | Omitted, with a warning |
| FRR, `tag 0` | Refused | No tag for metric 0 |
| BIRD and FRR, link-local next hop without an interface | Accepted by the check, though it identifies no link | Omitted, with a warning |
| Linux, IPv6 prefix via `::ffff:a.b.c.d` | Guessed to work. Refused with "No route to host". | Omitted, with a warning |

Backups are separate routes of lower priority, never multipath, which would send traffic to them while the primary works.
