# An acceptor builds on its own decided table

**Problem.** A proposal names a parent and carries one batch. To vote, a node must know that the proposed table dominates its
`decided` table and its `pending` requests. Nodes adopt different views at different times, so a proposer's base is usually not the
acceptor's `decided`. These options were compared by reasoning, before any code ran.

| Option | Cost per vote | Memory |
| --- | --- | --- |
| Keep recent decided tables, build on the proposer's base, then compare with `decided` by a trie diff | One diff over everything uncertified: about ten batches at a 20 ms tick, so ten times the join | Every retained table pins its replaced leaves |
| Keep a second table, `accepted`, and join each batch into both | Two joins | Twice the uncertified leaves |
| **Join the batches into the node's own `decided`, and compare roots** | One join, and one hash lookup per pending request | Uncertified tables only |

**Choice.** The third. With base B <= decided D and batches R, the proposer signs root(B ⊔ R) and the node computes root(D ⊔ R). These
are equal exactly if D <= B ⊔ R, so the root comparison, which the node needs anyway, is the inclusion check. A node keeps building after a
mismatch, since a later batch can close the difference. A pending request passes if the stream holds its id, and only the others are looked up.

**What followed from it.**

- When a node adopts a view from outside its stream, it drops its tables and replays the stored proposals on the new `decided`. Joining midway,
  finishing a catch-up and a proposer's restart are all this one path.
- The log names pending requests by id in an adoption record, so a request is written once.

**No pinned views.** The first design transferred and snapshotted one pinned view. At 20,000 uniform updates per second nearly every leaf is replaced
within a minute, so a pinned view is a second copy of the table, and all sources would have to pin the same one although they adopt different views. Join
is idempotent, so chunks from different views plus the deltas since the first give the same table. Snapshots and transfers both use that.
