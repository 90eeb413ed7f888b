# Tests that the reviews had weakened

The audit's extension (200) and the split of the deployment tests (230) had no second reader. One compared them with `f5d9810`, and found ten losses beside the many additions. Eight are restored in full. Two are restored in part: next-epoch requests (below), and `bad_signature`, which keeps its own testnet, so no other attack follows it.

| Tests | What was lost |
| --- | --- |
| Audit, faults | The cold start with exactly a quorum; recovery after `bad_signature`; requests of exactly the next epoch, which are now sent after each recovery and not continuously; 4 to 7 next hops |
| Audit, assertions | `PERMISSION_DENIED` for unauthorized keys; a receipt's outcome against the command's; session and `invalid_input` checks in the data-loss test |
| Deployment | The timeout of 90 s, which had become 120; revoking an operator during a node replacement; revoking a credential across missed epochs |

**The next run exposed a race in a test.** The checker's negative control rolls back all disks, and expects the nodes to vote and lose data. `save-disk` copies one node at a time, so on a loaded machine
the copies had sequences from 67 to 79. Four nodes saw their own forgotten votes in a certificate and refused to vote, as they must, and the test timed out.
It now pauses all nodes for the copy. Its assertions and timeout are unchanged.
