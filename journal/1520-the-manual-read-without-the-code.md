# The manual, read without the code

**Question.** Can a reader of only the README and `docs/` say why Curlew is safe and live, and find the file for five changes? A model that had seen a few file names, but neither the code nor the journal, wrote down its answers, and then checked them.

**Safe and live.** It gave each argument of the [overview](../docs/agreement.md): intersecting quorums, tables that voters rebuild, the fence and the seal; one proposer, nacks that end, lanes, and the unpredictable successor. It could not answer three questions from that page, which now does:

- The page said that a node keeps all that it has voted for, while the protocol's reset forgets votes.
- Why faulty nodes cannot stop progress by nacking forever.
- How a lagging node comes to vote again.

**Five changes.** It chose them from the reference pages, and none from the table "Where to make a change".

| Change | Its answer | The code | Found |
| --- | --- | --- | --- |
| Keep deltas longer than 60 s | `tuning.rs` | `curlew-types/src/history.rs` | No |
| Read another format of route files | `curlew-import/src/lib.rs` | The same | Yes |
| Write snapshots less often | `storage/snapshot.rs` | `storage/options.rs` | Only the directory |
| Change the standby's takeover | `pacemaker/` | `pacemaker/takeover.rs` | Yes |
| Change a relay's choice of upstream | `follower/replica.rs` | `follower/upstreams.rs` and `monitor.rs` | Only the directory |

So two of five, against three for the previous reader. The table named the safety rules well, and little else. It now has 11 more rows, one for each mechanism that has its own page or section.
The same reader cannot test that, so it is untested.

**Stale names.** The manual named three constants and tests that no longer existed, and one renaming outdated five more within an hour. `scripts/check-manual` now finds those, and broken links.
