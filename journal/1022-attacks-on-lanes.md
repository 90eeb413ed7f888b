# Attacks on lanes

**Problem.** The rules of lanes came from a model without forks, bases or faulty sources. Eight new behaviors attacked the first implementation
(`docs/simulator.md`). With 16 nodes at 2,000 requests/s, honest proposers were replaced up to five times in 7 s, and `false_bases` had a window of 3,944 ms.

Most attacks have one aim. A node times a batch once *it* has seen a quorum of reports, and 39 of those can be false. The proposer then needs the report of nearly every honest node
within the timeout, and a certificate needs their votes.

| Finding | Cause | Change | Result |
| --- | --- | --- | --- |
| A lane for 41 honest nodes ended honest terms at 120 nodes | Half of the reporters serve nothing, and faulty nodes wasted their turns to fetch. Each retry started the turns again. | Sources are ranked by their last answer, a region's failed fetchers lose their turns, and a holder in the region is asked at once. | Both tests at 120 nodes keep the term, one with 180 ms round trips and a proposer that is 250 ms late. |
| Gaps cost a round trip each | A fetch named only the first gap | It carries a bitmap of the held positions. | With the ranking: `voters-false_bases` at 32 nodes has a window of 644 ms, and no term change. |
| An owner can get a quorum for a batch that only the proposer holds | A report was a position, and covered all below it, also those that a higher base had skipped. | A report is a range. That is one more byte per lane. | Found by reading. `false_bases` now does it. |
| The first honest term after a faulty one lasted 0.85 s | The owner raised its base over reported batches. Voters dropped them, and the proposer still named them. | A verified body stays for the retention time. | The extra term change is gone under `hide_batches`, `drip_batches` and `false_bases`. |
| Forks stalled the chain for 0.3 to 0.6 s | Reports name no content, so the proposer names batches that no voter holds until a header reveals the fork. | The proposer answers such a fetch with headers, and an unproposed header also goes to a random node. | See below. |

Three more findings came from the tests of the latency promise.

| Finding | Change | Window ms |
| --- | --- | --- |
| After two faulty proposers, honest nodes had answered everything within 1.6 s, but quiet clients had no budget to leave a faulty ingress | The client's free hedges cover several requests | `two-proposers-split_batches` 2,664 to 1,918 |
| With half of the cores, the lanes' messages added to the overload | A longer tick while lanes lag; a longer batch interval; both | 2,518 to 1,968; 2,214; 1,568. The old protocol had 1,542. |
| A flood of nacks went before all lanes in each proposal, and ended the first honest term | Lanes go first in the second half of a proposal | `collude` 1,712 to 1,630, with one term change instead of two |

**Not chosen.**

- *The proposer takes a batch that q - f nodes have reported for 3 Δ.* Its obligation would be provable. But 39 faulty nodes and two honest ones could then make it send any batch itself.
- *A hash of the batch in each report.* It binds only the last position unless headers form a chain, and it doubles the largest message flow.
- *Subscribing at the source of a repair.* An owner can choose other holders for each batch.

**A wrong guess.** The first runs counted each term change as a failure. The attackers included the proposer, which fetched nothing and was rightly replaced. The `voters-` scenarios separate the two.

**Open.** A fork costs one stall for each faulty node and epoch. When ten of 32 nodes forked at once, one seed of two changed the term.

## The tests of deleted mechanisms

| Before | Now | Same promise |
| --- | --- | --- |
| `ban_node_that_announces_boot_record_in_batch` | `ban_owner_of_lane_with_boot_record_but_not_its_forwarder` | Only the author is banned |
| `keep_honest_forwarder_of_already_proposed_announcements_connected`, `..._of_large_announcements_...` | `..._of_already_proposed_batches_...`, `..._of_large_batches_...` | No honest node is banned for what it passes on, and the requests commit |
| `keep_lagging_node_connected_when_decided_requests_are_announced_to_it` | `keep_lagging_node_connected_when_it_passes_on_decided_requests` | The same |
| `keep_term_when_each_node_alone_gets_an_announcement`, and of a busy proposer | `keep_term_when_just_enough_nodes_for_quorum_of_reports_get_each_batch`, and of a busy proposer | 39 nodes cannot make an honest proposer look like a censor. One holder starts no timer any more, so there are 41. |
| `announce_on_time_after_announcement_to_ingress_alone` | `use_own_lane_on_time_although_other_lane_shows_request_to_ingress_alone` | Another node cannot silence an ingress |
| `keep_term_when_two_nodes_show_their_conflicts_only_to_proposer` | `..._their_forks_...` | Evidence reaches all who time the lane |
| `commit_announced_request_after_clock_step`, and `..._and_restart` (an expected failure) | `commit_through_lane_after_clock_step`, and `..._and_restart`, which passes | An honest node never incriminates itself |
| `replace_proposer_that_commits_only_announced_requests` (an expected failure) | `commit_heavy_load_of_ingress_whose_forwards_proposer_ignores`, which passes | 400 requests commit within 2 s |
| `commit_in_time_at_each_delay_of_announcements_until_term_ends` | `..._of_reports_...`, from 200 ms instead of 400 | 2 s at each delay that keeps the term |
| `keep_term_and_rarely_announce_with_long_round_trips` | `keep_term_and_rarely_use_lanes_...` | At most 10 of 200 requests |
| The behaviors `split_announcements` and `private_announcements` | `fork_lanes`, `hide_batches`, `drip_batches` and `false_bases` | |

`keep_honest_forwarder_of_announced_boot_records_connected` keeps its 40 rounds, each now 4/3 of the longer `OVERDUE_TIMEOUT`. Filters that hid announcements and offers from a proposer now hide lanes and reports.
In `replace_proposer_that_censors_one_request`, the accomplices drop lanes only until the election. Before, they dropped only announcements, so an accomplice that became the successor got the forward.
