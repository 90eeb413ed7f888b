# An audit that shares no code with the system

## Problem

Replay's checker verifies with the product's own client, and reads a sample of prefixes. The promises needed a check by an author and by code that
had no part in the system. `tests/audit` is that check. Its author read the harness and testnet sources only to learn how to start faulty nodes, and
protocol sources only to explain the failures below.

## Design

- **Record first, verify afterwards.** Writers and readers call one node each, without failover or `minimum_height`, and store the raw bytes. A client
  that verifies and fails over would hide exactly the answers of interest.
- **Whole tables from proofs.** Implementing deltas and chunks would have doubled the client. Instead a reader asks `GetEntries` for every prefix ever
  submitted. The proof then discloses every leaf that holds one, so a pruned subtree outside the boot records can only hold keys that nobody
  submitted. That makes P3 a check of the whole table, and limits the workload to 10,000 prefixes.
- **Two fresh prefixes per request**, one IPv4 and one IPv6, with one value. With contended prefixes alone, a later write would hide a lost one. The pair also
  shows a request that was applied in part. Unauthorized requests use the maximum version, so that nothing can hide them either.
- **Steps end on counts, not on time.** Each waits for three more writes and reads at every node that should answer. Load makes the test longer, not weaker.

## What it found

No violation of P1 to P4 in any run. Three other things:

1. **A node with an old disk served a withdrawn route while it was catching up.** The small audit table hid this: catch-up beat the 2 s read timeout. We
   found it by asking whether the `node_monotonic` check could fail on a slower machine. With 150,000 routes to fetch over 1 Mbit/s links, the node
   answered from its old view from 2.5 s after its start until we stopped at 7 s, with every peer reachable. The view had its true certificate and age.
   The cause was a read timeout counted from the start of the node, whatever the progress of its catch-up. With the timeout counted from the last
   progress, the same experiment gave `UNAVAILABLE` for all 22 reads over 16 s. No test of the audit covers so slow a catch-up.
2. **A compromised node cannot be reinstalled with its old key.** The first Byzantine schedule reinstalled the liars after each behavior. After `flood` they
   stayed `lost` for the whole 120 s timeout. Our first guess, doubling bans, was wrong: the ban counters were 0 in a reproduction. The flood signs a boot record with the
   maximum term, which no honest record outranks. The protocol never promised to take a compromised key back, so the schedule now ends with `flood`,
   and `docs/promises.md` states the limit.
3. **Mixing two development builds made all 8 nodes treat their disks as lost**, which stops the cluster. The builds were from either side of the epoch
   changes. We did not isolate the record that differs; the storage version did not refuse the directory by name.

Two alarms were the checker's own. `node_monotonic` first covered old disks without the documented timeout; it never failed within the fault bound, but became a separate `old_disk` check. And
under random faults, `lost_disk` blamed an empty disk for a read that came after the node had been given an old one.

A second reader checked both changes by reading the checker and the scenario.
- `lost_disk` is as strict as before: the committed scenario never ends a loss interval.
- Separating `old_disk` is right, since a node that has caught up from its peers can be below its own last read. But the check excuses every read after 2 s, so it would
  pass finding 1. The simulator's `withhold_reads_of_old_disk_while_fresh_certificates_arrive` covers that: it fails on the code before the fix, and passes after it.

## Evidence per run

Release binaries, on a shared 8-core machine at a load average of 20 to 35.

| Run | Time | Receipts | Whole tables checked | Client and relay reads | Unauthorized requests refused | Invalid answers, all from liars |
| --- | --- | --- | --- | --- | --- | --- |
| Crashes, partitions and disks | 68 s | 763 | 972 | 1,309 | 481 | 0 |
| Seven Byzantine behaviors | 90 s | 1,209 claimed | 1,301 | 1,618 | 661 | 62 |
| 73 random overlapping faults (not committed) | 138 s | 947 | 1,694 | 1,838 | not printed | 0 |

With development binaries at a load average of 80 to 90, the same tests passed in 319 s and 421 s. Under that load 754 and 618 writes ended `unavailable`,
against 113 and 88 above.

As a control, all 8 nodes were restarted with disks a few seconds old, which is beyond the fault bound. The cluster resumed without any error and lost
receipted updates: the checker reported 36 to 61 tables that lacked one, in 6 of 6 runs. In at least one of them `curlew route add` accepted a receipt below the height of its own
last read. A newly signed request cannot have such a receipt in a correct cluster, so the client could use that to report a rollback.
