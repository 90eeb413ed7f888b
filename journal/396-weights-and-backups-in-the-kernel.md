# Weights and backups in the kernel

**Problem.** The relay keeps backups in a resilient group with one bucket, so that a failover rewrites no route. Linux dumps all members as a multipath route, and BIRD
with `learn` takes them for active paths. Weighted routes need real multipath.

**Weights.** Each weighted list has an ordinary multipath group of only its usable next hops. A resilient group with small weights for the backups was rejected:
after a member is deleted, the backups could get buckets and so traffic. Members are shared between lists, so one deletion fails over all of them.

**Backups.** These options were reasoned from the kernel's behavior, not measured:

| Option | Objection |
| --- | --- |
| One object per list, redirected at a failover | At a carrier loss Linux deletes the object and all its routes. |
| Leave `nexthop_compat_mode` at 0 | BIRD 2 then sees no gateway at all, also on other programs' routes. |
| A second route per prefix for the backup | Doubles the kernel's routes and the load time. |
| Detect a daemon by its netlink subscription | NetworkManager and `ip monitor` subscribe too, and would silently slow the failover. |
| Routes name only their active gateway | A failover rewrites each route. |

The last is the only one that also tells the daemon about a failover, since Linux sends no route notification when a member is deleted. It is `--kernel-hide-backups`.
It is not the default, because a failover that is independent of the table size is a promise of the relay. `hide_backups_from_bird` checks it against BIRD.

**What failed.** The first version of that option kept a weighted group after deleting its failed member, and BIRD still listed that path 25 s later. The routes now move
to a new group. Telling the two kinds of group apart by `NHA_RES_GROUP` failed too, because its type carries the nested flag; `NHA_GROUP_TYPE` works.
