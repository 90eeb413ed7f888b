# Did the fixes slow the peak load? (not shown)

Five runs at Peak had failed with 15 to 37% steal, `healthy` included, and without a baseline. These runs of `matrix healthy` alternate on one host for each table.
No update failed. The figures are the window in ms, and the steal.

| Seed | `26ff5a0` | `fb84f8f` | `3a9bfc1` |
| --- | --- | --- | --- |
| 701 | 379 (0.9%) | 412 (1.2%) | 621 (2.3%) |
| 702 | 631 (3.0%) | 382 (1.9%) | 513 (2.5%) |
| 705 | | 652 (7.2%) | 808 (8.8%) |
| 706 | | 1,079 (8.3%) | 2,226 (12.5%) |

`3a9bfc1` was slower than `fb84f8f` in all four pairs, but also had more steal in each. We suspected the two changes of entry 558, and undid each alone at `236882e`:

| Seed | Unchanged | Nice 0 | The earlier tick |
| --- | --- | --- | --- |
| 711 | 929 (10.8%) | 2,238 (15.3%) | 1,667 (11.3%) |
| 712 | 848 (5.6%) | 799 (6.0%) | 759 (2.8%) |
| 713 | 653 (2.8%) | 633 (4.4%) | 724 (3.0%) |
| 714 | 658 (2.4%) | 402 (0.4%) | 713 (0.1%) |

Neither is better throughout, so both stay. The window follows the steal, and these runs cannot resolve a difference of 200 ms.
