# Sending only the records that differ

**Problem.** After 0.1% of the prefixes changed, a rejoin moved 12% of a table (journal 098). From the figures of journal 012: 440 kB were fingerprints, about 200 kB proofs, and
about 600 kB records, because each of the 2,000 changes brought its whole segment. The gap between simulation (9%) and real processes (12%) was mostly the denominator: both moved about
1.18 MB, and the real table compressed better.

Only the last option was built. The other figures are estimates.

| Option | Share of a table | Objection |
| --- | --- | --- |
| 3-byte fingerprints that match only in runs | 10% | The records dominate. |
| A coarse query, then one per leaf | 8% | A second round trip, against another view. |
| An invertible Bloom lookup table | 3% | It needs the size of the difference in advance, and yields nothing if that guess is too low. |
| One sketch of the whole table, checked only by the final root | 2% | A third transfer mechanism, and one request makes a server scan 2 million records. |
| **Checksums of three hash partitions, beside larger segments** | 5 to 6% | Both sides hash every record of a range. |

A record is sent only if its segment and all its three buckets differ. That degrades gradually, and needs no estimate. Buckets alone do badly on adjacent changes, such as a range that was
half fetched before a crash, so segments stay, eight times larger. The server returns which buckets matched, so both sides select records by one predicate, which also covers a reader that is ahead of the server.
The range check against the root is unchanged: a collision can only fail a chunk.

| 2 million prefixes, 0.1% changed, one run each | Before | After |
| --- | --- | --- |
| Simulation, 20 updates/s | 0.092 | 0.038 |
| 120 processes on 32 vCPUs (after: `scripts/rejoin small-rejoin`, 20,000 updates/s on those prefixes) | 0.12 | 0.052 |

The fuzz target no longer asserts that a valid chunk sets at most as many match bits as the honest one. That became false: a bucket in which the reader only lacks records can be marked either way. It still asserts an equal result.
