# Whether the tests still fail when they should

## The six mutations

All were compiled into one temporary build and selected by an environment variable. Only one test ran for each.

| Mutation | Test | Failure |
| --- | --- | --- |
| Quorum one too small | `pass_seed_sample_and_reach_every_recovery_path` | `quorum`, seed 5 |
| Vote before fsync | `withhold_vote_until_fsync` | `fsync` |
| No inclusion check | The seed sample | `inclusion`, seed 0 |
| No fence | The seed sample | `fence`, seed 0 |
| No operator signature check | The seed sample | `validity`, seed 1 |
| A client accepts a lower height | `never_read_backward_after_restart` | The read succeeds |

Each of the 14 kinds of fault in `docs/simulator.md` names tests that exist.

## New tests without their fixes

| Test | Reverted | As first written | Change |
| --- | --- | --- | --- |
| `verify_single_term_shares_at_few_nodes` | The random start of share checks | Fails: 81 nodes check | None |
| `keep_term_when_all_aggregators_fail` | Three aggregators per region | **Passed** | One of each region's replacements fails too. The second commit takes 180 ms, or 520 ms with single aggregators; its limit is now 333 ms. |
| `keep_term_when_each_node_alone_gets_an_escalation` | The timer that starts at the offer | **Passed** | Round trips of 180 ms, a proposer that reads 250 ms late, and an exhausted quota of immediate offers. Without the fix, two terms end. |

The aggregator test still passes without the stored proposals for replacement aggregators, and without the overdue extension.

## Second reading of the tests changed since c0daced

- `keep_working_ingress_and_avoid_failing_one` has the limits of the test that it replaces, and the fault now hits the node in use. Spreading over a region is
  no longer intended. The fault begins after the first receipt instead of before it.
- `identify_invalid_term_shares` still checks each share singly, and that the combination fails. `flood` sends the same messages to the same targets.
- `synchronize_with_nexthop_objects` is merged into `synchronize_only_own_routes`, and `interleaved_hashes_equal_sha256` went with the SHA-256 node hash.
- The oracle exempts a process that the cluster file names from the fence, as the protocol does.
- Two limits on small transfers are tighter, and one ignored catch-up test runs again. The other changes in `tests` directories add cases or follow an API.

## The `slow` behavior

Its fixed delays ignored the delayed offers and the extension. It now holds requests longer until half of the honest nodes complain, then less.
With f slow nodes in the simulator it keeps its term, at a median of 925 ms and a maximum of 1,100 ms for 16 nodes, and 900 and 1,050 ms for 120.
Backing off at a quarter of the honest nodes gave 900 and 1,075 ms for 16. It does not propose to the ingress alone, which could gain 200 ms more.
