# Suspects in the core

A reader of the journal and the code (a model) listed these.

## Evidence against a node that lost its disk (F9): reproduced, not fixed

A faulty proposer has a node vote at a very high sequence. The node loses its disk, passes the fence, and votes for another header at that height. No view is affected.
But the two votes are valid evidence, which raises `Equivocation` and keeps the node from proposing.

**Attempt.** After a lost disk, a node votes only from the next term on. That passes the test. It is not kept: the node would abstain in a healthy term for ever, and it does not cover an old disk that went unnoticed, a second restart,
or a later term whose certificate the attacker has withheld. A fix needs votes that name the process, which the aggregation of signatures excludes.

**Considered, not built.** Voters could refuse a sequence above their clock in milliseconds, or far above the newest certificate. A lost node would then stay fenced until the certified sequence has passed that bound.
But only the proposer can raise the sequence, so a faulty one could keep an honest node from voting, which is worse than the false evidence. An unnoticed old disk would not be covered either.

`sign_no_height_twice_across_loss_of_disk` is an expected failure.

## Inflated pending requests (F7): reproduced, not fixed

While no quorum exists, no term ends. So a faulty proposer with a colluding operator had two of four nodes vote for 75 MB in 25 s. After the heal, the first commit took 50.6 s,
since a node builds uncertified bytes at 4 MiB/s. Nothing was lost. By reading, a seal reply of that time would exceed the coordinator's limit of 64 MiB.

**Attempt.** No vote for over 16 MiB of uncertified requests, times the backoff of Δ: 2.14 s. The limit must grow with Δ, since a quorum may need the union of all pending sets.
But this attacker can make Δ grow by signing term votes (entry 514), so the rule would stop only the attacker of the test. It is not kept.

**Second attempt, kept.** Each new term built the pending batches again at that rate, so nothing lasted until Δ had grown to hold all of them in one term. Pending batches are now free: 15 s instead of 50.6 s.
The rest is the third node taking them at the rate at which the others did. It cannot tell that recovery from the attack, so any limit on one limits the other.

`keep_latency_promise_after_proposer_inflates_pending_requests` is an expected failure.

## An old disk serves its old view (F13): no fix is possible

It does so after 2 s in which no peer has shown it a newer certificate, as `withdraw_published_view_when_disk_turns_out_old` shows. Its disk and its inputs are then exactly those of a node that was
stopped when the copy was made, and restarts in a cut region. P4 requires that node to serve reads. The answer carries its true age, and clients refuse a height below one that they have seen.

A second reader (a model) looked for a part that can be fixed, and found none. While newer certificates or chunks arrive, the node keeps waiting (`withhold_reads_of_old_disk_while_fresh_certificates_arrive`), and a certificate with a forgotten vote withdraws the view.
Once they stop, the node cannot know that it ever served the newer view. The case breaks N3 as written, so `serve_no_older_view_from_old_disk_without_peers` is an expected failure.
