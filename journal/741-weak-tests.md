# Weak tests

A reader of the journal and the tests (a model) listed these.

| Test | Weakness | Now |
| --- | --- | --- |
| Replay's regional readers (F35) | Every `Behind` error was excused. | Only a view below that reader's last read is: `excuse_only_refusal_of_view_below_last_read`. A second reader (a model) checked it. Replay still fetches the final table from one node. |
| Random schedules (F37) | Each step after the heal could take 30 s. | 10 s. With 5 s, 3 of 12,000 seeds failed before the changes of entry 554 (454, 10896 and 11811). Their cause was not examined. |
| `commit_in_time_under_slow_proposer_that_keeps_its_term` (F39) | The attack's minimum strength fell from 900 to 675 ms, and `selective` replaced `slow`. | Unchanged. The minimum is 90% of `OVERDUE_TIMEOUT`, beyond which the proposer loses its term. `keep_latency_promise_under_each_attack` runs `slow`. |
| The audit's `old_disk` (F34) | It excuses every read after 2 s. | Unchanged. The product may serve its old view then (entry 643), and a client cannot see whether the node has heard of a newer one. Only the simulator checks that. |

F41, F46, S54 and S55 are in entries 700, 722, 597 and 706.
