# The matrix at Peak

16 nodes and 20,000 requests/s on 32 vCPUs, with 300,000 prefixes and no link-time optimization. The scenarios without a quorum have 500 clients and one per region ([906](906-connection-errors-at-the-proxy.md)), and the others 1,000.
Each cell is one run: its window in ms, and the steal. `a0f37fc` has the last change to the protocol and the nodes. The two columns ran on different hosts.

| Scenario | `3d21f16`, seed 941 | `a0f37fc`, seed 961 |
| --- | --- | --- |
| `alternating_ingress` | 986 (0.3%) | over the timeout (8.0%), 3129 failed updates |
| `bad_signature` | 1442 (5.1%) | 1469 (0.1%) |
| `collude` | over the timeout (2.8%), 5514 failed updates | over the timeout (1.5%), 130890 failed updates |
| `connect-storm` | 1380 (0.0%) | 825 (0.0%) |
| `cut-busiest-links` | 685 (1.5%) | 908 (0.0%) |
| `cut-busiest-region` | 3559 (1.8%) | 3633 (0.0%) |
| `cut-link` | 750 (1.3%) | 717 (0.1%) |
| `cut-links` | 1125 (0.7%) | 1933 (0.1%) |
| `cut-region` | 1605 (3.3%) | 1402 (0.1%) |
| `empty-disks` | 1143 (1.0%) | 9282 (0.1%), 110 failed updates |
| `epoch` | 2185 (0.1%) | over the timeout (0.0%), 23984 failed updates |
| `equivocate` | 1563 (1.5%) | 1576 (0.0%) |
| `exceed_rate` | 336 (0.2%) | over the timeout (4.9%), 1729 failed updates |
| `flood` | 1864 (3.3%) | 3025 (0.1%), 2 failed updates |
| `healthy` | 2834 (18.5%) | 377 (0.0%) |
| `kill-all` | 4061 (2.0%) | 9036 (1.7%), 1 failed updates |
| `kill-all-backlog` | 6050 (2.9%) | 9593 (1.6%), 142 failed updates |
| `kill-busiest-region` | 425 (0.9%) | 499 (0.1%) |
| `kill-proposer` | 1003 (0.0%) | 886 (0.1%) |
| `kill-region` | 996 (6.2%) | 984 (0.0%) |
| `mixed` | 916 (0.0%) | over the timeout (5.4%), 8209 failed updates |
| `old-disks` | 886 (1.8%) | 6935 (0.1%) |
| `oscillate` | 1148 (1.5%) | over the timeout (12.4%), 16182 failed updates |
| `partition-backlog` | 4489 (2.2%) | 8716 (3.4%) |
| `partition-flapping` | 6455 (5.2%) | 8233 (6.4%) |
| `partition-half` | 7877 (13.5%) | over the timeout (7.7%), 312 failed updates |
| `partition-one-way` | 7676 (6.1%) | 8921 (5.2%) |
| `partition-three-way` | 6922 (3.2%) | 9306 (4.1%) |
| `pause-busiest-region` | 589 (0.1%) | 841 (0.0%) |
| `pause-proposer` | 994 (2.7%) | 954 (0.0%) |
| `pause-region` | 1146 (6.5%) | 958 (0.1%) |
| `private_announcements` | 1373 (1.6%) | 9265 (2.9%), 606 failed updates |
| `private_proposals` | 1817 (0.0%) | over the timeout (15.4%), 42063 failed updates |
| `quorum` | 2020 (2.1%) | 8528 (3.7%) |
| `rejoin` | Missed (3.0%) | Missed (0.1%) |
| `rolling-restart` | 749 (2.8%) | over the timeout (1.8%), 3604 failed updates |
| `selective` | 2398 (1.5%) | over the timeout (19.6%), 59930 failed updates |
| `silent` | 1659 (2.1%) | 988 (0.0%) |
| `slow` | 1128 (3.9%) | over the timeout (11.8%), 10546 failed updates |
| `slow_ingress` | 529 (6.3%) | 4133 (2.5%) |
| `split_announcements` | 573 (2.7%) | over the timeout (11.9%), 12710 failed updates |
| `stale_read` | 1134 (3.1%) | 1075 (0.1%) |
| `sustained_flood` | 3699 (3.3%) | over the timeout (17.4%), 90495 failed updates |
| `trickle` | 568 (2.6%) | 3283 (3.8%), 53 failed updates |
| `two-proposers` | 1519 (1.3%) | 1356 (0.0%) |
| `withhold` | 1268 (2.9%) | 3006 (0.1%) |

Further runs of `3d21f16`, in which `cut-busiest-region` has 500 clients:

| Run | Result |
| --- | --- |
| `cut-busiest-region-16-944-per-region` | 5874 (47.1%) |
| `cut-busiest-region-16-945-per-region` | 2249 (0.1%) |
| `cut-busiest-region-16-946-per-region` | 2707 (0.0%) |
| `healthy-16-942` | 1287 (10.4%) |
| `healthy-16-943` | over the timeout (34.4%), 1939 failed updates |
| `selective-16-942` | 1817 (14.9%) |
| `selective-16-943` | over the timeout (32.2%), 3902 failed updates |
| `sustained_flood-16-942` | over the timeout (27.4%), 1439 failed updates |
| `sustained_flood-16-943` | 6054 (25.3%) |
