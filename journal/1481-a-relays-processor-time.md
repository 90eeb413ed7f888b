# A relay's processor time, and its first load

**Problem.** A relay took 0.29 to 0.32 cores at 100 views/s, against a target of 0.15, and its first load reached 47 to 75% of a bare netlink loop ([1302](1302-kernel-routes-from-deltas.md)).

## Cores

Pairings and syncs are two thirds of the time ([1102](1102-pacing-and-relay-trees.md)), and both follow the view rate.

| Option | Assessment; only the last was built |
| --- | --- |
| Verify several certificates in one batch | The first waits for the last, and the last alone covers them all. |
| Release fewer views at the node | Every subscriber waits, also one that keeps no table. |
| **A relay that follows a node verifies at most 33 views/s** | A burst of four is free, so a quiet cluster adds no delay. |

A relay below a relay has no limit of its own: two token buckets of one rate would add the largest jitter that they have ever seen.
This reverses the choice of 1102. The wait is 5% of a commit, and the cores count 40,000 times.

## The first load

In a profile, the sending thread was busy for 56% of the load. It stood still while the other looked up the updates that had arrived meanwhile, and sent those itself.
A sweep's batch is now sent while the updates are looked up. Updates inside the batch's range wait for its result.
Three alternating runs at a load average of 60 to 73 took 14.2 to 15.8 s before, and 12.1 to 13.8 s after, which was 55 to 60% of the bare loop.
In a further run, the sending thread ran for 9.1 s and waited for a processor for 3.0, so it no longer stands still. The bare loop took 6.2 s. It lacks the updates that arrive during the load, and a listener for notifications.

## A gap below a new relay

With the limit, `tree` often found a lower relay at the node. A relay had skipped the views that arrived while it stored its first table, so its deltas had a gap until its next view, and that ended the transfers below it.
It now starts forwarding at its newest view. Runs in which a relay left its upstream: 3 of 4 before, and 0 of 4 after.

## On an idle machine

Three runs of `48079385` on 32 EPYC cores, with at most 0.2% steal. The earlier figures are those of 1302 and 1102, not of alternating runs.

| | Before | After | Target |
| --- | --- | --- | --- |
| A relay's cores | 0.29 to 0.32 | 0.185 to 0.196: a miss | 0.15 |
| With a kernel table | 0.52 to 0.62, as a sum | 0.461 to 0.475: a miss | 0.35 |
| From a view to the first relay, p50; p99 | About 4; 15 ms, in one run on a shared machine | 22.6 to 23.7; 39 to 40 ms | |
| Each further level, p50 | 1.9 to 2.6 ms | 2.6 to 4.5 ms | 5 ms |
| 334 transfers from one of 8 nodes under the Batched load; the commit p99 meanwhile | | 4 to 5 s; 101 to 102% | 15 s; 120% |

**Wrong guess:** that 33 views/s would cost the 0.13 to 0.14 cores that 1302 measured at 30. I did not find the cause of the difference. The relay still receives and merges 100 deltas per second, and the kernel's benchmark ran beside it.
With a kernel table, 56% of the writing thread is Linux, and half of the rest is cache misses in the table and in the mirror of the routes.

**Not measured there:** the first load. It started just after a namespace with 2 million routes had ended, and printed nothing within 45 s in all three runs. An earlier set of six such runs also timed out.
Probably Linux holds its routing lock while it destroys that namespace. I did not confirm that.
