# The relay syncs before it serves

**Problem.** A restarted relay must not serve a view below one that it has served, even with no node reachable. Options were reasoned about, not measured.

| Option | Why not |
| --- | --- |
| A snapshot per view | About 20 MB, ten times a second |
| Serve first, write later | A crash goes backward |
| Sync only the height, and the table later | After a crash the stored table is below the height, so nothing can be served when it matters most |
| Rewrite the snapshot on a timer | The cost follows the table, also when nothing changes |

Chosen: one synced log frame per view, and a new snapshot on another thread once the log exceeds the old one. Each start opens a new segment, so a torn tail
is never appended to. The price is one `fdatasync` per view, and that a full disk freezes the view; the readiness check shows that.

With damaged files the last served height is unknown. The relay then accepts only a view whose certified timestamp is after its own start. This relies on its
clock, and in a cut-off region it serves nothing until the heal. Its kernel routes stay.
