# Removed nodes issued a receipt after a healed cut

**Found by** a tester (a model) as a lead, and reproduced by the admin fixer (a model). A firewall cut four running nodes off from each other and from the coordinator, and a forced recovery replaced them.
After the heal, they issued a receipt of the ended epoch in one of eight runs on a busy machine.

**Cause.** The delay of 807 follows only a start or a suspension. After a heal, the new members' calls race with the old nodes' reconnection.

**Fix.** A node that regains a quorum with a view of over 5 s holds its receipts for 1 s. If its epoch ends meanwhile, it refuses those requests.
It still admits them, so the delay overlaps the election and the commit.

**Measured** with development builds on a busy machine. The original case gave no receipt in eight further runs of the old program, so the first column heals the callers' path 0.4 s after the others.
The others are for a cut of 10 s on a testnet of 8 nodes, with 60 to 180 ms between regions. The last two come from `partition-half` and `-one-way` at 100 requests/s.

| Version | Runs with a receipt of the ended epoch | First `route add` after the heal, ms | `first_commit_ms` | `window_p99_ms` |
| --- | --- | --- | --- | --- |
| Before | 8 of 8 | 586 to 919 | 954 to 1,266 | 1,501 to 2,105 |
| Hold admissions for 1 s | 0 of 8 | 1,562 to 1,621 | 2,023; 2,091 | 2,402; 2,632 |
| Hold receipts for 0.8 s | 2 of 8 | 1,256 to 1,310 | 1,328; 1,379 | 1,952; 1,940 |
| **Hold receipts for 1 s** | 0 of 8 | 1,402 to 1,521 | 1,523; 1,574 | 2,034; 2,003 |

**Cost.** About 0.5 s more until every region commits, which misses the matrix's aim of 1 s. Both runs also just missed its requirement of 2 s; in `partition-half`, 1 of 615 updates was late.
The old program had 1,540 and 1,501 ms beside them.

With 16 nodes and 4,000 requests/s on 32 vCPUs, seeds 951 and 952, `partition-half` went from 1,529 and 1,431 ms to **2,454 and 2,238 ms**, with 8, 0.5, 11 and 0.3% steal. `partition-one-way` went from 2,007 and 2,019 to 2,275 and 2,220 ms.
So this fix breaks P5 after an ordinary heal. It stays, since a receipt that is then lost is worse. No test in CI shows that, as the simulator does not run the node's ingress.

**Limits.** The removed nodes can commit in that second, so their readers can see an update that gets no receipt. A call that takes over 1 s is the open bug of 691. A node without any view of its epoch holds nothing.

**Tests.** `issue_no_receipt_in_first_second_after_long_cut`, `hold_receipts_until_delay_after_cut_has_ended`.
