# Defects found by a review of the liveness rules

**Problem.** The aggregation, escalation and quota rules had just changed, and every earlier review had found holes. A reader who had not written them
looked for attacks, wrote a simulator scenario for each, and ran it with the fix on and off.

| Defect | Without the fix | Fix | Test |
| --- | --- | --- | --- |
| A new aggregator expects no voter, so it published each vote singly and reached its limit of 5 publications. No faulty node is needed. | 5 of 8 votes in its first round | One early publication per round; later ones wait for the whole region or their delay | `publish_all_votes_in_first_round_of_new_aggregator` |
| Any valid signature cleared a suspect. With valid votes for unproposed headers, one forged partial certificate failed again and again. | 56 verifications against 25, for one forger among 32 nodes | The unverified parts of a failed round are kept, and only they clear their senders | `identify_forged_partial_behind_valid_ones_of_its_sender` |
| An escalated request in the previous term's stream counted as offered to the new proposer. | A faulty proposer removed its honest successor | Only a proposal of the current term replaces an offer | `offer_escalated_requests_that_only_previous_term_proposed` |
| A lagging node forwarded escalated requests that the others had long decided. | The proposer banned the honest node | A node that needs catch-up forwards none; its timers still run | `keep_lagging_node_connected_when_decided_requests_are_escalated_to_it` |
| An escalation sent to the ingress alone postponed its own by up to 400 ms. | No escalation after 400 ms | Only a client's failover copies wait for another node's escalation | `escalate_on_time_after_escalation_to_ingress_alone` |
| The proposer discarded copies of a queued request, then dropped the request when its first sender got itself banned. An offer is sent only once. | No receipt before the escalation timeout | The queue records the senders of copies, and queues the request again for them | `propose_request_whose_first_sender_is_banned` |
| Each sender's escalation quota admits one request of any size. During an import, nine faulty nodes could make one node exceed its 1 MiB of credit for copies. | The proposer banned the honest node | The credit can reach the bytes proposed in the last 3 to 6 s | `keep_honest_forwarder_of_large_escalations_connected` |
| The extension budget was charged only where it prevented a complaint. A proposer needs two honest nodes not to complain, so it could use the budgets in turn. | Reasoned only | All late time is charged | None |

**Wrong guesses.** Four of these scenarios first passed without their fixes. One request for all nodes was not enough for the third defect: each node
needs its own. The first shows in the smallest final partial certificate and not in the largest. The simulator's verifications take no time, so the second
shows as a count and not as a stall. The large requests must be proposed after the offer leaves and before it arrives.

**Rejected, by reasoning.** Stopping a lagging node's overdue timers would let a proposer prevent complaints by keeping two nodes behind. Repeating offers
instead of recording copies would come after the complaint, and add traffic under overload.

## Reasoned, not reproduced and not fixed

- A peer gets the full receive window only after its first complete message. At 120 nodes a first nack or request of 1 MiB takes 7.5 round trips.
  The simulator has no flow control.
- A proposer that combines all allowances holds a request for 300 + 200 (proposed to the ingress alone) + 200 (delayed offer) + 600 ms, and 400 ms more
  while the extension budget lasts. With network delays, those few requests can exceed 2 s.
