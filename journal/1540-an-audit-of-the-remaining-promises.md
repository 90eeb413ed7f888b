# An audit of the remaining promises

**Problem.** No recorded event checked 20 promises, nor any promise under a power loss or a clock fault. Three checks had also become weaker than their promises.

## Power loss

| Option | Result |
| --- | --- |
| SIGKILL | Keeps the page cache, so it cannot fail. |
| ext4 on a loop device, whose image is copied while the processes are stopped | Used for the replay on several hosts. It needs root. With `fsync` and `fdatasync` disabled, **the run still passed**: the log uses `O_DIRECT`, and the image keeps such writes. Without that flag too, it had 4,485 violations. |
| A preloaded library that copies what each sync covers, after a delay of 20 ms | Chosen for the audit. It needs no privilege, also drops direct writes and unsynced names, and shifts clocks. With ignored syncs, the checker found 336 lost keys. |

So a power loss on a virtual disk tests the restart, and says little about the syncs.

**The final table hides losses.** A later write of the same prefix outranks a lost update, and the busiest prefixes are rewritten within milliseconds. So `merge` also takes the first table after the restart,
and checks every earlier receipt against it. Merging 10 million generated outcomes, the length of a trace of 500 s at Peak, took 92 s and 3 GB.

## The other promises

Some need the whole history: the rate limit over every period, and readiness during each isolation. For the others, a step of the schedule knows the right outcome by itself, and records both.
A model of the resolver gives the kernel's gateways, and one of "Other writers" the gateway's routes. The router is written in Python, so that it shares no decoder with the gateway.

N10 stays with its Rust tests, since it needs the programs or files of earlier releases.

## Findings

| Finding | Outcome |
| --- | --- |
| After a restart with a clock that was an hour slow, no `--wait-for-relays` succeeded for the 120 s that the audit waited | The node took its downtime as zero, so a restarted relay's earlier process seemed to run beside the new one. Fixed: such reports now count as old. |
| With an operator over its limit, a split gave 15 `overloaded` answers without a quorum | Fixed, see below. The same schedule then gave none. |
| A restarted relay had left a lookup unanswered | It listened before its first sync. A test now blocks each sync of a restart in turn. `472e8ac` fails it at the first one. |

**`overloaded` in a cut.** A node cannot know of a cut at once, and the cut itself fills its window.

| Option | Result |
| --- | --- |
| Accept that status for 600 ms | What the audit did. P4a does not say so. |
| Wait for a view that was proposed after the request | Exact, but each refusal would take as long as a commit. Not built. |
| Wait for one new view | A node verifies certificates lazily, so that view can be from before the cut. Not built. |
| Wait for two | Chosen. By count that is two ticks under load, and up to 0.6 s in an idle cluster. |

A node whose outgoing links alone are cut still gets views, so that known issue stays. So does a node that lags: on 16 nodes and a starved machine, two answers
still came 270 and 450 ms into a split, after two more views. Only the exact option would prevent that. The check stays strict.

## Wrong guesses

- A region's cut seemed to end a working proposer's term. No node had complained, so we take it for placement. The check of N6 now counts complaints.
- The first fuzzing ran without the seeds, and `replica` spent 48 million inputs before it found the separator of its parts. Those results were discarded.
- The check of stale candidates passed on an origin that had never had a lease. The schedule now lets one expire, and 361 selections had such a candidate.

## Result

At `f557b3e9`, on 8 nodes and a busy machine, the schedules submitted 1.4 million updates and lost none. **One check failed:** a node answered `overloaded` once, within 190 ms of the start of a split.
That is the known issue above, which the schedule of limits provokes with 40 refusals per second. It has failed so in two of four runs since the fix.
The next attempt should release a refusal only at a view above the height that the node had signed when it refused.

## Second reading

The check of N6 counts every new term again, since placement must not move a proposer during a cut either. Four expected causes of a refusal also occurred in a file's name, or in almost any message, so they are now
whole phrases. The search for secrets also reads standard error. With these changes and the timing promises asserted, the schedule of limits passes. Its first run failed, because we had expected the relay's phrase from a node.

One run of the schedule of clocks failed P4b: a relay restarted beside a node whose clock was an hour ahead, and overstated its age by that hour until its second view. The relay's manual states that rule, and the
check did not. It now allows that lead for that relay, from its restart until it is fresh.
