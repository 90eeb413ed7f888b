# Another host's undecided write undid a replacement (S14, partly open)

**Found by** reading (a model). `import --replace`, `drain` and `revert` exited with 0, and a failed write of another `state_directory` was decided afterward.

**Cause.** They write only the prefixes that differ in the table or have a local record, so nothing outranks that request.

**Fix, for a request at a running node.** An ingress drops a request after 3 s. So these commands read the table again 3.3 s after their issue, and exit with 8 if an earlier write has undone them. A second run then removes it.

| Option | Objection |
| --- | --- |
| Wait 3.3 s before the comparison | It delays an urgent undo, and makes every such read a slow one ([502](502-a-slow-read-outranks-a-later-write.md)). |
| Ask the nodes for their requests | The one node that holds it may be slow to answer, so the command waits as long. |
| **Write at once, and check afterward** | The command ends later. |

**Cost.** These commands take at least 3.3 s, and `--replace` needs a quorum at its end. Their updates are certified as early as before.

**Its regressions**, found by the reviewer of the writers' fixes (a model). `--replace` kept its queue lock during that wait, and so delayed a `drain`. It also took the version of a later `drain` for an earlier time, and advised a rerun that undid it.
Versions that may be derived no longer count, so the check misses another host's undecided `drain` or `revert` (`hold_no_lock_and_report_no_later_drain_after_updates_of_replacement`).

**What stays open.** The signed bytes may wait for any time in a faulty node, or in one that has admitted them. No writer can fix that: the command sees the same answers whether or not they exist, and they may name any of 2^128 prefixes, so it cannot write a tombstone for each.
No voter can: validity depends only on a request's bytes and the cluster file, and an expiry by time would let two honest nodes disagree for ever. So for a faulty node, or one that has voted for it, only two things would outrank the request. A tombstone collection expires it, and needs the administrators.
A record that dominates a range, or for `drain` a next hop, would be a new lattice with new proofs for every reader. We did not build that.

[920](920-a-request-admitted-after-its-writer-ended.md) drops the bytes that waited in a proxy or in a paused honest node's socket.

**Tests.** `report_write_of_other_state_directory_that_running_node_decides_late`. `replace_undecided_write_of_other_state_directory` remains an expected failure.
