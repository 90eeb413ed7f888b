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
