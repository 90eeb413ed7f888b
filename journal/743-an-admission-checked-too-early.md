# An admission that the oracle checked too early

**Found by** random schedules, in about 1 of 7,000 seeds, such as 11316: "the node votes ... with fence_pass_count 1".

**Cause.** The oracle was wrong. Since entry 555, a fenced node verifies its newest certificate just before it looks at the fence. So one event can adopt the view with
the second boot record and leave the fence. The simulator checked the admission before it showed that event's adoption to the oracle.

**Fix.** The oracle first sees the adoptions with which the event begins. It still requires both passes before anything is sent. The product is unchanged.

**Test.** `admit_node_that_completes_fence_in_event_of_adoption` replays seed 11316.

A second reader (a model) accepted this, but found the rule for early cold starts weak: it counts only honest nodes that voted before the start, and accepts any echo as a report.

**The rule is now strict** (`oracle/reports.rs`). An answer must echo a probe that this process sent after its view's first vote, and an honest one must show no newer certificate. The missing quorum must follow from heartbeats that the node has received since then,
so faulty nodes that vote count as voters, and a voting node must not report another role.

The strict rule then failed 1 of 30,000 seeds, again by an error of the simulator. An aggregator passes a certificate on before it adopts it, so its event did not *begin* with the adoption that completed the fence.
The weak rule had taken that for a cold start. The oracle now first sees every adoption that precedes the heartbeats with the new role.
