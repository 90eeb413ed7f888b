# 401: The known faults, repeated as a user

**Problem.** Each fix came with its author's test. A second reader repeated the reported faults with the two release-mode binaries, 74aeff0 and builds near 46e66f6, on testnets in
network namespaces. Each row is one run on an overloaded machine, so it gives no timings.

| Case | 74aeff0 | Now |
| --- | --- | --- |
| Twelve reproduction scripts | All exit 1 | All exit 0 |
| Five CSV files, and standard input | Wrong rows or refusals | Correct rows; impossible next hops and duplicates exit 2 |
| Replace 2,000 routes by 2,000 others, with 3,000 entries allowed | No route remains | Nothing is submitted |
| `--replace` one second into a cut | Exit 0 | Exit 4 |
| A write delayed by 4.5 s, then `--replace` | The route returns | It stays withdrawn |
| `--receipt` names a key file | Overwritten | Exit 2, intact |
| A relay's log loses 4 KiB | Serves an older view | Serves nothing, and says why |
| 16 nodes, six killed, three of them back with empty disks | Margin +2 | Margin -1, and the nodes are named |
| 3,100 idle connections per node; 300 on a relay's HTTP port | Calls fail | They succeed |
| `ulimit -n 384` | Writes fail | They succeed |
| 10 updates/s allowed, 8 nodes for 12 s, requests of 25 | 4,125 updates | 125, no term change |
| The same with requests of 9,000 | 72,000 | 9,000, no term change |

**A wrong first attempt.** I first tested the rate limit with `route import`. It sizes its requests by the operator's rate, so even the release let only a few hundred updates through.
The test needs requests that are signed and sent directly.

**What remains.** A CSV export that another program cuts between two rows, such as `head`, looks complete: `--replace` planned to withdraw 52 of 2,001 routes.
No test ran the status page's JavaScript; tests/test_status_page.py now does, and fails on the release. `scripts/test` does not run the alert rules' tests.
