# A second reading of the review fixes

Seven fixes had landed within half an hour, each read only by its author. Everything below was found by reading. Nothing was timed.

## Two correct changes that were unsafe together

A signer rebuilt the starting table from unverified requests, and verified only those that the table kept. That was safe while the table kept all of them.
A concurrent change then removed padding: dominated requests, and all but each node's highest boot request. That is safe for verified requests.

Together, a faulty node could rename its own certified boot request to another node. The forgery was that node's highest, so it displaced the real one. It was
also dominated, so it was dropped and never verified. Without the real boot record, the node's outdated seal reply counted, and a coordinator could get a root
signed that omits a certified update. `refuse_proof_whose_forged_boot_request_hides_an_outdated_reply` fails without the fix.

| Option | Result (reasoned) |
| --- | --- |
| Group boot requests by identity key | Closes this case, but any later filter could open another |
| **Verify every distinct request of every reply first** | Restores the precondition of `SealReplies::insert`. The signer also verifies padding, as the coordinator does. |

## Smaller corrections

- The node's verification queue held 32 MiB, which is 20 requests of the maximum size, while 64 MiB may wait for receipts. Both now have the same bound.
- The proof holds the whole table, but had the default mode while a backup has 0600.
- The MRT sample's state change had become one that is skipped, so the truncation and corruption tests and the fuzz seeds had no session end. It now has both.
- A loopback HTTP server refuses a DNS name in `Host`. A server on another address does not, since it cannot know its names.
- `status` leaves nodes that answer as `lost` out of its quorum. f liars cannot turn that to "NOT reachable" while all others are connected, since n - f >= q.

## Left as it is

- Incomplete requests under 16 KiB have no shared budget, and outside `Views` no timeout: 4,096 streams hold up to 64 MiB per connection. Charging them would
  let any credential refuse small writes, as it can now refuse large ones by holding their 128 MiB.
- A proof holds each reply whole, since the signature covers it. A faulty node can pad its reply to 64 MiB with valid requests, which lengthens the
  pause in writes by the transfer and verification at each signer, but does not make the proof invalid.
