# A node admitted a request long after its writer had ended (S14)

**Found by** a second reader (a model), as the part of [821](821-another-hosts-undecided-write.md) with a fix left to try.
A failed write waited in a paused node's socket. `import --replace` from another `state_directory` exited with 0, the node resumed, and the route appeared.

**Cause.** A node's limit of 3 s starts at admission, so the time in a socket or proxy did not count.

**Fix.** A submission carries the unsigned `deadline_unix_us`: the end of the writer's timeout plus 1 s, by the quorum's clock that its versions follow.
The node checks it after the signature, just before the protocol gets the request. A decided request still gets its receipt. Validity and the safety rules are unchanged.

| Case | Behavior |
| --- | --- |
| The writer's clock is wrong | The deadline uses the corrected time. `Client::submit_request` in Rust has none, and sends no deadline. |
| A node's clock is ahead, or all step forward | The refusal arrives while the writer still waits, which a true one cannot. The writer repeats the request once on that connection, without a deadline. |
| A node's clock is behind | It admits for that much longer. |
| A node always sends this refusal | The second one counts as `unavailable`, never as a refusal of the contents. |
| A request is sent just before its timeout | The extra second lets it in, so a retry finds it decided, as before. |
| Either side is of an earlier release | No deadline applies. |

**Measured** on 4 nodes of a loaded machine. A stream of 60 lines, with all nodes' clocks stepping by 30 s after the 20th, had 60 applied.
An import of 8,000 routes through an uplink of 40 kB/s took 17.7 s with the old client and 17.8 s with the new. At 12 kB/s both exited with 4.

**Cost.** 9 bytes per request. While a node's clock is over 1 s ahead, requests to it may be sent twice, which a large one on a slow link may not survive.
A request whose upload always outlasts its timeout by 1 s is no longer decided without a receipt.

**What stays open.** A faulty node ignores the deadline, and a node that has admitted the request may pass it on after a pause or a cut. An interrupted writer's deadline can also end after the check of `--replace`.
`replace_undecided_write_of_other_state_directory` remains an expected failure.

**Tests.** `admit_no_request_that_waited_for_paused_node_beyond_its_deadline` and `test_node_admits_no_request_that_waited_beyond_its_deadline`.
For clock errors: `commit_write_after_step_of_all_clocks`, `repeat_expired_request_once_and_only_before_its_deadline` and `test_write_commits_while_clocks_of_nodes_are_ahead`.
