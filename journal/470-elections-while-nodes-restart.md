# 470: Elections while nodes restart

**Problem.** `empty-disks` and `kill-all` miss their requirements. These runs used `c7a448b` at Peak, with 16 nodes, 1,000 clients and 300,000 prefixes on 32 shared vCPUs.

| Scenario and seed | Result, p99 in ms | Failed updates | Steal |
| --- | --- | --- | --- |
| `empty-disks` 105, 201, 202 | Window 3,181; 1,412; 6,169 | 0 | 7.4 to 7.8% |
| `kill-all` 201 | 4,809 from 5 s after the restart | 1 | 2.1% |
| `two-proposers` 201 | Window 5,923, and no recovery within the trace | 15 | 26.1% |

Entry 413 blamed `kill-all` on steal. This run had little, so that was at best half of the cause. The logs showed the rest:

| Observation | Change |
| --- | --- |
| A node with a lost disk won an election, twice in a row with seed 202. Each cost 0.45 to 0.5 s, since its peers waited for `SILENCE_TIMEOUT`. | Nodes complain at once about a proposer whose heartbeat says that its disk is lost. A node sends heartbeats when it passes the fence. |
| While all nodes waited for their cold start, they replaced one silent proposer after another: five terms in `kill-all`. By the rules, three failed terms double Δ and start the backoff, just before the backlog arrives. | In a term without a certificate, timers run only while q reachable nodes have passed the fence. Placement waits for that too. |
| A catch-up of five heights took 1 s, and its last chunk restarted the 2 s of the cold start, which came after 3.6 s. | A transfer postpones the cold start only until its view is adopted. |

**Result.** Both commits ran alternately on one machine, with the same load, built without link-time optimization. No update failed, and nothing violated P1 to P4. The three changes were measured only together.

| Scenario, seeds 211; 212; 213 | Commit | p99 in ms (must be 2,000) | Term changes | Most hedges per second | Steal in % |
| --- | --- | --- | --- | --- | --- |
| `kill-all`, from 5 s after the restart | `c7a448b` | 3,781; 2,689; 4,461 | 4; 4; 4 | 45,152; 50,887; 52,730 | 0.1; 0.0; 7.3 |
| | `36e9565` | 1,597; 1,848; **3,451** | 2; 2; 1 | 188,320; 220,523; 204,665 | 0.0; 1.0; 1.3 |
| `empty-disks`, window | `c7a448b` | 795; 730; 2,138 | 0; 0; 2 | 25,021; 20,806; 40,146 | 0.0; 0.2; 2.6 |
| | `36e9565` | 838; 1,723; 908 | 1; 1; 0 | 21,107; 25,249; 24,157 | 0.1; 6.2; 2.9 |

`kill-all` improved, and still fails one run in three. Its peak of hedges is four times as high, which we have not explained: look there first. The `empty-disks` runs vary too much to show a gain.

**Rejected on paper.**

- Stopping the timers whenever too few nodes claim to vote. Faulty nodes could claim to be fenced, go on voting, and censor one restarted node's boot record for good.
- Skipping the 2 s once 80 nodes report that they are fenced. The first nodes to start then report that they vote, so the others would wait anyway, and an old disk has less time to be detected.

**A changed test.** `certify_only_on_side_with_80_keys_when_39_run_twice` split the cluster when its first working proposer was elected. That used to be at the cold start, and is now before it, so the 79 keys
could never begin to vote. It now waits until all processes vote, and drops proposals until then, since the twins' equivocation would end the term. Our first rule also
complained at once about a proposer that was merely fenced. The test timed out with it: we infer that a proposer whose cold start came just after the quorum's lost its term. Its seed and assertions are unchanged.

**Not fixed.** In the first three `empty-disks` runs an honest proposer lost its term within about 1 s of the crash. With seed 105 the complaints were about overdue requests, and the honest successor then had no
certificate within 9 Δ. We suspect crashed suppliers for the first, and rounds of nacks with a bare quorum for the second. The simulator's new `empty-disks` does not reproduce either with its default
cores (seed 1: 794 ms, no term change). Worth trying: the grace for an ingress whose chain lacks a received proposal. While the backlog drained, clients sent up to 71,000 hedges per second.

In the first batch, each run after the first waited 60 s before its nodes started, probably for a free block of ports. `--base-port` avoids that search.
