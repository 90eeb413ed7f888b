# Weak tests

A reader of the journal and the tests (a model) listed these. Other models worked on them.

## Made strict

| Id | Weakness | Now |
| --- | --- | --- |
| F34 | The audit's `old_disk` excused every read after 2 s. | Its readers record the catch-up target of a node that refuses them. Such a node may then serve a lower view only after 10 s, or a stall of the certificates. `test_old_disk_serves_no_view_during_slow_catch_up` keeps a transfer running for over 4 s. With the bug of entry 087 put back, it failed in 3 of 3 runs. A node that is too starved to hear of a newer view within 2 s is still excused (643). |
| F35 | Replay excused every `Behind` error. | Only a view below that reader's last read: `excuse_only_refusal_of_view_below_last_read`. Its final table still comes from one node, but a quorum has signed the root. The matrix, not replay's exit code, grades latency and failed updates. |
| F37 | Each step after a random schedule's heal could take 30 s. | 10 s. That found the stall of entry 745 in 100,000 seeds. With 5 s, 3 of 12,000 seeds had failed; those three and seeds 0 to 3,999 now pass with it. |
| F38 | The simulator accepted the awaited reply of any faulty ingress. | Only of one that was honest at the call. That reply still skips the oracle, which judges only honest nodes. The resubmission after a restart is what a client does. |
| F39 | The slow proposer's minimum strength fell from 900 to 675 ms. | `commit_in_time_at_each_delay_of_announcements_until_term_ends` raises the delay until the term ends, so no constant sets the strength. The medians reach 1,075 to 1,100 ms in a kept term, and no request takes over 1,275 ms. |
| F40 | The audit ran `flood` last, and `bad_signature` alone. | Every ban now ends after 10 s, so both run between the other attacks, and their nodes must recover. Requests of the next epoch become valid with it, so they are still sent only while none can begin. |
| F41, F46, S54, S55 | A limit on the wall clock, a chosen seed, nine nodes, a raised limit | Entries 700, 722, 597 and 706 |
| F42, S48 | Requests and periods were exempt from the 2 s. | Entry 559 grades every request whose client could reach a quorum for 2 s or until its reply. |
| F45, in part | No test had the relay's last segment number. | `refuse_append_after_maximum_segment_number` fails if the number wraps. Entry 162 repaired the aggregators' test. |
| S58 | Flood tests measured banned attackers. | Entry 484 |
| S59, in part | `scripts/test` did not run the alert rules' tests. | It does. |
| `revoke_leaked_key_and_undo_only_its_changes_under_load` | The product's `follows_gap` chose the expected result. | The test stops the archiver for half of the updates, and expects exactly those as uncertain. It excuses the first batch, and any other only if its own clock shows a stall of 3 s or the archiver has subscribed again. Every run now exits with 8 (701). |
| `name_prefixes_whose_earlier_route_a_gap_may_hide` | It had never failed. | It fails without the fix of entry 701. |

## Unchanged

| Id | Weakness | Why |
| --- | --- | --- |
| F36, S49 | CI asserts the 2 s only in simulated time, mostly with one seed. | On real processes that would assert the speed of a shared machine. The matrix does so on request. |
| F43, S52 | No test cuts the power during a direct write. The audit has no power loss, clock faults or large tables. | Not built. A power loss needs a virtual machine. |
| F44 | The model has a complete fence only with 4 nodes, and the simulator runs one epoch at a time. | Not built. Entry 692 added recoveries to the model. |
| F45, S59, the rest | No Miri or sanitizer. No test of the starting table's build lock. The sweep of maximum integers and a benchmark are ignored. | Not built. The sweep passed its 14,864 inputs in one run, but takes 5 minutes of processor time. |
| S50 | The full scale was measured only on earlier code. | It needs many machines. |
| S51 | Without network namespaces, `scripts/test` skips the kernel tests. | It warns, and reports them as ignored. |
| S53 | `overload` permits failed updates. | Its load exceeds the capacity, where the promise does not apply. |
| S56 | Two attacks have small margins. | Both are asserted at the promise's own limit. |
| S57 | Four tests have changed workloads. | The slow proposer is F39. The twins' test keeps its assertions (470). The other two test rules or states that the product no longer has, or rarely reaches (400). |
