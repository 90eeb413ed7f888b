# 133: Following the manual with real tools

**Problem.** The package had only been unpacked (journal 091), and the table's allocator had changed since memory was measured (journal 083).
I followed the manual outside the checkout, on 4 loopback nodes set up with `curlew admin`. The load average was 25 to 110, so no time here is a benchmark.

| Step | Result |
| --- | --- |
| Release package, installed with apt | One node and a relay ran as the package's users, with the units' command lines. 1,062,046 real prefixes were imported and undone; backup, restore and key rotation worked. A purge kept keys and data. |
| `cargo install --git file://...` | A second cluster certified a route, the Python client submitted and verified another, and a relay served it. |
| systemd | `systemd-analyze verify` accepts both units. This machine has no running systemd, so they were never started by it. |
| Prometheus 2.42 | 4 targets up, 13 rules healthy. With two nodes stopped, `NodeDown`, `QuorumLost` and `ViewStale` fired. |
| grpcurl 1.9.3 | Listed the services, checked health and read a route. Without a credential it cannot connect. |
| BIRD 2.0.12 and FRR 8.4.4, as daemons in a network namespace | Both loaded an export of 911 routes. BIRD shows all 911 networks, and FRR's routes reached the kernel. |
| Chromium, on a testnet of 8 nodes | During a cut: margin -4, six regions struck out, a growing view age and a working lookup. Markup in the lookup stays text. No other host was contacted. |
| Collecting 1.8 million tombstones | Resident memory fell from 138, 123 and 127 MiB to 91, 61 and 61. A node and a relay that had missed the withdrawals returned without those routes. |
| 212 variants of route CSV and JSON, four TOML files and a receipt | No crash. Each was read correctly or refused with its cause, except for the first two faults below. |

**Faults found and fixed.**
- `region = "Frankfurt"` beside `"frankfurt"` silently made two regions, which evades the limit of a third of the votes. `assemble` refuses a second spelling. Merging them would be a guess.
- An empty node, region or operator name was accepted.
- The runbook's key rotation, run as root, leaves a `node.key.next` that the packaged node cannot read. The change was refused before the seal, as intended. But the node
  read that file at every start, so it would then have exited with code 2, which systemd does not restart. It now reads the file only if its current key is not listed.

**Left as it is.** A metric such as `1.0E+01` or `2.000` is refused with its line and value, since a spreadsheet's exponent form may have lost digits.

**A trap.** `cargo install --git` failed in a target directory that had built an older commit from a path: Cargo reused the old output of the `.proto` build script. It passed once that output was deleted.
