# The changed sealing rules in the model

**Problem.** 506, 520, 568 and 681 changed section 10 without a model check.

**Choice.** A third epoch would multiply 3 million states. But the next starting table is a function of the state, so two new properties compute it in every state of the two epochs: for each quorum, and for each set of survivors.
They need each node's last votes as history, so `--recovery` is a separate run, without damaged disks. It finds no violation in 1,378,590 states, in 9 s on two threads.

| Without | Counterexample after |
| --- | --- |
| `own-starting-table` (520) | 6,177 states |
| `join-fenced-votes` (506) | 165,247 |
| `keep-previous-table` (568) | 506,946 |
| `keep-previous-votes` (681) | 584,766 |
| `votes-of-same-epoch` (681) | 1,578 |

A seal that is stored behind the fence is a new step of the first model. It only withholds votes, so only the unreduced run takes it. `seal-after-fence` already shows that its reply must not count.

**What failed.** The first property reported a collected withdrawal as the loss of the route that it had withdrawn.
