# A step of all nodes' clocks reorders two writes (open)

**Found by** the history tester (a model), once. The fixer of the writers (a model) reproduced it on 4 nodes, whose wall clocks a preloaded library moved together.
A Python client wrote once, and the clocks stepped. 3 s later it issued a route, whose submission was held. `route withdraw` from another `state_directory` succeeded 2 s after that.
The route then outranked the withdrawal in 4 of 4 rounds with a step of 10 s in either direction, and in 0 of 2 without a step. That breaks C6.

**Cause.** Versions are the nodes' time, which a writer keeps for up to 60 s.

| Step | What happens |
| --- | --- |
| Backward | The earlier write has the higher version. The later writer outranks it only if it can read it, which needs a decision or a shared `state_directory`. |
| Forward | The writer with the old time takes the later write's version for one from a wrong clock, and signs its change again above it. |

**Fix.** None is built. A request that was signed before a backward step cannot be changed, and no answer shows it to the later writer. Only a time that the cluster keeps monotonic would order the two, which is a new agreement among the nodes.
A comparison with a quorum before each such signature would fix the forward step alone. A draft of that, for Rust and Python, was neither finished nor reviewed, and is not kept.

**Tests.** `supersede_undecided_write_across_step_of_all_clocks` and `keep_order_after_missed_forward_step_of_all_clocks` are expected failures.
