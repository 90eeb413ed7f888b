# The audit of the final code

**Problem.** The reproduction scripts of earlier bugs, the upgrade and the whole audit had not run since the redesigns, and the audit's check of a relay's age had been loosened.
The final code is `4001e764`, and `1c6e7748` adds the one fix that this audit caused. All runs had 32 shared vCPUs and release programs without link-time optimization, except the demo.

## Every run

| Run | Commit | Result |
| --- | --- | --- |
| `scripts/audit`, seed 4104 | `470ba2b9` | **Exit 1:** 2 of 2,438 answers without a quorum were `overloaded`, 0.57 s into a split. That is a known issue. |
| `scripts/audit` with `CURLEW_AUDIT_LATENCY=1`, seed 4105 | `4001e764` | Exit 0, in 34 minutes with 2.9% steal. The host was idle for the first 23. P5 held in all 85 periods, but the slowest write, under `withhold`, took 2.00 s. |
| The schedules of crashes and origins, seed 4109 | The fix | Pass |
| `scripts/audit`, seed 4110 | `1c6e7748` | Exit 0, on a busy host |
| 134 reproduction scripts | `28b502e1`, `4001e764` | 123 and 124 exit 0, and one is a regression. See below for the others. |
| The same | `1c6e7748` | The same scripts pass and fail as at `4001e764` |
| The upgrade from `a757eb7` | `28b502e1`, `4001e764`, `1c6e7748` | All 51 comparisons agree. Three earlier runs failed through the script: a BIRD keyword, two wrong Python calls, and a read that was not fresh. |
| Recorder of sequential writers, seed 4101 | `28b502e1` | **C12 exceeded by 2 updates.** It then stopped at an attack that no longer exists. |
| The same, seed 4102 | `28b502e1` | 283,868 checks pass |
| The same, seed 4106 | `4001e764` | The recorder crashed on a withdrawal without a receipt, which the client documents. Corrected, it passes 278,097 checks. |
| The same, seed 4111 | `1c6e7748` | 239,278 checks pass |
| Recorder of concurrent writers, seed 4103 | `28b502e1` | 281,983 checks pass |
| The same, seed 4107 | `4001e764` | **A wrong answer** in one of 243,361 checks, fixed in [1632](1632-an-expired-withdrawal-without-a-tombstone.md) |
| The same, seeds 4107 (twice), 4108 and 4112 to 4114 | The fix | All six runs pass, with 1.9 million checks. Three had only network faults and epoch changes. |
| libFuzzer on 12 targets, 200 s each and `replica` 600 s | `4001e764` | No failure. `message`, `origins` and `relay_reports` had 2.7, 1.1 and 1.5 million inputs, but `replica` only 2,420, half of them its corpus. |
| `scripts/demo` in a fresh clone | `4001e764` | Exit 0 |

A seed fixes only the recorders' faults, not their timing. So a pass with seed 4107 is weak evidence for the fix, and its own test is the strong one.
Both recorders are outside the repository. They use the Python client of 0.4.0, so their clusters have format 2. They were given the attacks on lanes.

**The upgrade** runs eight nodes, a relay, a gateway with BIRD, an archiver and a Python program of 0.4.0, with 30,000 routes, and kills the nodes during writes. It compares exports, acknowledged writes, receipts, lookups,
the history and the router's routes three times: with new nodes and old programs, with everything new, and after the change to format 3.

## The scripts that do not exit 0

| Scripts | Cause | What passes instead |
| --- | --- | --- |
| Three on redundant gateways | They need origins | The scripts with `--origin`, and the tests of C14 |
| Three on a route that covers an upstream | They look for the whole route, which is now installed as subnets | The scripts looking for those, `keep_path_that_port_rule_selects`, `restore_fallback_path_after_carrier_loss_and_health_report` and `follow_address_of_upstream_relay_across_restarts` |
| An exported discard route | The gateway now requires `--control-prefix` | The script with it, and `announce_no_route_that_outranks_path_to_node` |
| Two with an old gateway or old Python modules | Those refuse format 3 | The scripts with format 2, and `test_unread_proofs_of_repeated_request_take_bounded_memory` |
| A relay's restart in an epoch change, at `28b502e1` only | Its signal came after the transfer | `serve_stored_view_of_earlier_epoch_after_restart` |
| A policer | A regression, see below | Nothing |

Two more take a router's configuration from the manual as a parameter. They are counted with the one that the manual has now.

## Findings

- **A policer drops 53 to 60% of an import's bytes** in eight runs, against 23 to 36% in [1261](1261-a-policer-with-a-small-bucket.md) and 55 to 57% with 0.4.0. An import of 600,000 routes instead of 100,000 loses 32%.
  We take the cause to be the faster import, which is now one burst before any acknowledgment, but did not bisect. One such burst loses 66% in the simulated path. A known issue.
- **A node that returns from a cut proposes with unused credit,** since it charges no request that it skips. In the simulator, six cuts of the proposer let up to 9 updates too many through at 10 per second, on three of four seeds.
  Our first test counted only at the end of the run, where outages hid the excess on most seeds. A known issue.
- **`overloaded` after a cut** is still open. The unanswered lookup of a restarted relay stays fixed, and did not recur in 45,000 checks.

## Changed tests

From `cfadc948` to `1c6e7748`, these assertions were removed or loosened:

| Change | Replacement |
| --- | --- |
| The audit allowed a restarted relay an upstream's clock lead | The strict check is back, after [1620](1620-whose-clock-is-wrong.md) |
| A replay no longer applies P5 while a restarted quorum is fenced | None. That is P5's wording, and failures still count, but figures for a restart of all nodes are not comparable with earlier ones. |
| The testnet proxy's echo test no longer reads after its half-close | None: the proxy now closes both directions. A new test requires that sent data still arrives. |
| The service rate's test followed the old rule for congestion | Two exact tests of the new rule |

The list of promises lacked the gateway's origins and path, the standby, and the lagging collection. They are now C14, C15, N11 and A10. **No recorded event checks C14, C15, N10 or N11.**
