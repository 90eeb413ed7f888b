# A BGP import on one task

**Problem.** A gateway imported 2 million routes at 100,000 per second, and the aim is 200,000. Entry 1243 found one task at 68% of its processor time, and took B-tree searches for the cause.

`scripts/benchmark bgp-import --small-nodes 4` on 32 AMD EPYC vCPUs without AVX-512, at 1.1% steal or less, except for 8% in the third run of the last row. Each row adds to the previous one, except the hash maps.

| Change | Routes/s | The importer's processor time |
| --- | --- | --- |
| Before, from entry 1243 | 97,000 to 108,000 | |
| It plans 32,000 prefixes at a time instead of a whole window, and reads no entry again for its rank (`ec97c868`) | 124,000; 122,000; 122,000 | 13.6 s |
| Not adopted: hash maps for the claims and the peer's routes (`6973c1a1`) | 126,000; 126,000; 113,000 | 15.7 s |
| A second thread reads entries and announcements ahead, equal next hops share an allocation (`d9ae972a`), and a claim is updated with one search instead of three (`4fafcc90`) | **183,000; 175,000; 188,000; 188,000** | |

The two middle rows alternated, and their last runs were under `perf`. The changes within a row were not timed singly. On a busy machine, `d9ae972a` took the importer from 63% of the gateway's profile to 48%.

**Wrong guess: that hash maps would be faster.** A pass visits its prefixes in order, so a B-tree's path stays in the cache, while each hash lookup misses it. Reading an announcement rose from 13% of the profile to 21%,
and reading a claim to 15%. They did save about 140 MiB of 1,490.

Reading an announcement was still the largest item. Besides the search, it took a lock that the session holds for most of the first seconds, and incremented the reference count of next hops that few other prefixes shared.
Hence one acquisition per 1,000 prefixes, and shared next hops. We did not measure which of the two cost more.

## What stands in the way

The importer still does everything that changes a claim. At `d9ae972a`, of the gateway's time:

| Deciding | Adopting views | Claiming | Writing the log | Ranking |
| --- | --- | --- | --- | --- |
| 14% | 14% | 7% | 7% | 4% |

Each prefix is decided three times: to order the pass, when a request has room, and after its receipt. The first could be only a classification, which we estimated at a tenth of the task. But a forbidden route would then
be ordered as an announcement, although it causes a withdrawal. The alternative is one importer, with its own log, per range of prefixes, which loses the order of withdrawals after announcements altogether. Neither was built.
The gateway holds 1.4 GiB for this table.
