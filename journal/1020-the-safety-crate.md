# The safety crate

**Problem.** The `safety` module claimed to trust nothing of the other components, but two of its inputs came from them. The cold start took the times of peers' reports and
the height of the newest certificate from `dissemination`, and so did a seal reply. It also imported the mempool's batch type and the replica's outbox. A rewrite of the progress
protocol could therefore have broken safety without touching a line of it.

**Options.**

| Option | Verdict |
| --- | --- |
| Move the files, and keep passing a `StartupInput` | The compiler would forbid the imports, but the caller could still claim any report time. |
| Also move the probes and the certificates | Chosen. The crate draws each probe's nonce, checks its echo, and verifies certificates itself. The caller only chooses when to spend a pairing. |
| Return effects, and let the caller withhold them until the sync | Rejected: write-before-send would be a convention. The queue moved too, and is generic over the caller's effects. |

**What changed beyond the move.** A cold start now refuses while a reported certificate is unverified. Before, that held only because the replica verified first.
`Batch::from_parts` compares the body with the requests, since the acceptor identifies batches by id.

**Still trusted.** The caller reports the bytes of a running transfer, which can only postpone a cold start, and that restarting nodes leave no quorum, which faulty peers can claim anyway.

**Result.** The log's records are unchanged. All 234 tests of the protocol and the simulator passed without a change to the simulator.
