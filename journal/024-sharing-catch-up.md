# One copy per returning region

Fifteen nodes return together, and at most 1.5 compressed tables may cross the wide area. Only the last option was built.

| Option | Objection |
| --- | --- |
| One member fetches everything, then serves the rest | That member builds 14 copies, and one slow liar delays all. |
| Each member fetches a fixed part, then serves it | A partial table has no certified root to prove chunks against. Members must agree on who is present. |
| **A caching relay, with each query's owner chosen by rendezvous hashing** | Shares only between members with equal tables. |

Members equalize their tables by deltas during a cut, so the objection rarely applies. The relay also shares plans and deltas. Unshared, the
side delta alone would cross 15 times. The fingerprint salt has to be equal too, so it comes from the plan's certificate. A fingerprint
collision makes an honest chunk fail, so a failed chunk gets nobody banned, and a repeatedly failing query changes its salt.

The cache key is the whole query. With the minimum height left out, a faulty member could ask for a height that only liars claim, and so
choose the source of everyone's answer. A side delta cannot be verified until the end, so it stays with one source: with k sources and a third lying,
it would be right with probability (2/3)^k. An adoption's change is recomputed as a table difference, because a liar can pad a delta with unsigned
records that the table dominates without changing the root.

Simulated (`examples/rejoin.rs`, 2 million prefixes, overloaded machine): 1.08 tables and 4.0 s when every prefix changed, with a longest link queue of 24 ms.

## Range size

I first chose ranges of 4,096 entries, so that one chunk covers a range. With 0.1% of 100,000 prefixes changed that moved 0.146 tables, above the
0.1 target, because each range pays for a certificate and a boundary proof. Ranges of about 30,000 gave 0.087, and 0.092 at 2 million. The margin is thin,
and that run had only 20 updates/s. At 20,000 updates/s the changes during the transfer itself would exceed the target.
