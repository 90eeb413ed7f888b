# The second audit of the promises

## Problem

I listed the promises from the requirements, the README and docs/, and held tests/audit against that list. Its core was sound: it verifies raw
answers offline and orders whole tables by height. It could not see these:

| Gap | What would have passed |
| --- | --- |
| Failed commands and relay lookups were not recorded | Any exit code without a quorum; a relay that answers 503 after each restart, although docs/promises.md named the audit as evidence |
| No relay table, export, watch or import; no nested prefixes | A relay that stops following; a wrong longest match |
| One epoch, one credential | Everything about revocation |
| One fault at a time, and none with Byzantine nodes | A fault during a recovery |
| Every wait was 120 s | A recovery that takes a minute |

I extended it instead of rewriting it: it already shared no code with the Rust crates, and the gaps were in what it recorded.

## Faults found

1. **`boot_nonce` was written as a list of integers**, where formats.md says hex. The Python client could load no cluster file after epoch 1. Rust read
   what it wrote, and the test vector is of epoch 1. A scan of the serialized structures found no other such field.
2. **`route import` exited with `behind` without a quorum**, where `add` gives `unavailable`. It showed in the command counts of a run with 75 s cuts.
   Every kind of command now runs against a stale node in each audit.
3. **A write in flight during a tombstone collection exited with 2, "Nothing was submitted"**, although the sealed epoch may have decided it. The
   `exit_code` check caught it in one of three complete runs. It is now a refusal that says so. A revoked operator's last write has the same uncertainty under
   `unauthorized`, which claims nothing about it; promises.md states that.

No run violated P1, P2 or P3, at 8 or 16 nodes.

## Timing the 2 s promise

Writes start every 50 ms, from each region in turn. Each period of at least 5 s from a fault or heal must meet 99% by itself. That is stricter than the
promise, but a whole-run percentile would hide a slow recovery. All runs used development builds on a shared 8-core machine.

| Attempt | Load average | Result |
| --- | --- | --- |
| Timed writes on the load generator's thread | 35 to 45 | Healthy median 0.88 s. Under a profiler the writer fell so far behind that a period had no write, and so passed. |
| Their own process, which reports its lateness; every period must have writes | about 20 | Healthy median 0.23 s. Maximum 0.98 s after a heal, and 1.24 s after pausing two proposers. The load differed, so the gain of the change itself is unknown. |
| The same, whole audit, two testnets at once | varying; 5-minute mean 23 | 27 of 32 periods passed, among them all six heals (maximum 0.73 to 1.58 s). Late writes: silent 6 of 100, equivocate 36 of 101, flood 25 of 129, two restarts with empty disks 2 of 100 and 22 of 189. |
| Those three attacks, one testnet | 8 to 11 | Maximum 1.44 s for silent and 1.79 s for flood. Equivocate: **6 of 100 late**, maximum 2.24 s, all from its first 0.3 s. |

At 8 nodes the two attackers are always consecutive proposers, which is a documented limit of P5. Under equivocation the node logs show that timers cause it, not
processor contention: the first term ended after 0.89 s and the second 1.06 s later, both for lack of a certificate, and the evidence was stored only after that.
I changed neither the check nor the timers. Storing the evidence earlier should end both terms sooner, but I have not tried it.
The check is off by default, since CI has no idle cores. Both attempts with 16 nodes overloaded the machine and failed it even before any fault.

**Later fixed.** Evidence was exchanged only when a certificate named another header, and a proposer that splits the votes forms none. Partial certificates now trigger the exchange too.
On an idle machine, with the check unchanged, the maximum in that period fell to 0.99 s.

## Other decisions

- Nodes that sent invalid signatures needed 58 s to recover after reinstallation, because their second ban lasts 40 s. That behavior now has its own testnet.
- Writers were closed-loop, and offered 1,000 instead of 2,000 updates/s when commits slowed. Each now keeps up to 4 requests in flight.
- A test compares promises.md with the checks and the Rust tests. It failed within 20 minutes, when a test was split.
