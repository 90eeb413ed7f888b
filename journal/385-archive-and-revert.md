# 385: The archive, and what a revert restores

## Problem

Nothing listed what a leaked operator key had written. The documented undo, `import --replace` of an earlier export, also withdrew the routes that other operators had
added since. Nodes cannot help: they hold one entry per prefix and a minute of deltas.

The options below were compared by reasoning. Only the chosen one was built.

## Storage

| Option | Verdict |
| --- | --- |
| The relay's store: one snapshot and a log | Its compaction deletes the log, which is what an archive is for |
| Signed requests | Subscribers receive deltas, not requests. A root under a certificate already covers each entry's `operator_id`. |
| One proof per change, indexed by prefix | Fast queries, but a Merkle path is far larger than a compressed record |
| Segments that each start with a whole table | Chosen. Retention is `unlink`, damage costs one segment, and a revert replays at most one segment before its period. |

The price is one table per segment, a third of the bytes when segments end by size. A new epoch always starts a segment, so tombstone collection and forced recovery need no rule of their own.
All steps of one fsync share a frame, because the frame scanner tells a torn write from damage only if each frame was synced before the next.

A gap flag that the archiver writes is only a claim. So gaps are also derived from the certified timestamps, and an idle archiver stores a view each second.
Timestamps have no lower bound in the protocol. One backdated view at the start of a segment would have made retention delete every earlier segment,
so all times are running maxima (`select_and_retain_change_with_backdated_timestamp`).

## What to restore

"The table at `--since`" is wrong for the sequence attacker, other operator, attacker: it discards the other operator's route. The rule is per prefix: the newest change that is not selected.

Waiting for the archiver to reach the fresh read was rejected: a stopped archiver would block the undo. The fresh view is instead read as one more archived view, after a gap if it is late.
Where the archive cannot know the answer (a period that starts before it, or inside a gap), the command refuses and names a time that works.

## The maximum version

`saturating_add` made `drain` write the maximum version over the maximum version, so the operator id decided, and a win left the prefix blocked. Both commands now skip such
entries, write the rest and exit with 8. Refusing everything was rejected: one such entry would delay the undo of all others until the administrators have signed.
The epoch change that revokes the key also frees these prefixes.

## One run

A debug build, a 4-node testnet with 1,062,046 routes, and a second operator streaming up to 1,000 updates/s. The machine's load average was about 20 on 8 cores, so the times are rough.

| Step | Result |
| --- | --- |
| `route revert` of 100,000 changed routes | 3.4 s. The table then equalled the original file, plus the second operator's 250 routes. |
| `route history` over 1,130 views | 1.5 s |
| `verify` of 1,410 views | 1.4 s, 3.7 s of CPU |
| Size | 1.8 MB. All routes of the table had one next hop, so real tables are larger. |

`history` decodes every segment, so its time grows with the archive. An archive of days was not tried.
