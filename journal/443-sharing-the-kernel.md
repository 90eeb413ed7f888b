# Sharing the kernel with daemons and policy rules

Three reproductions showed the relay disturbing its host.

**A crash left `nexthop_compat_mode` at 0,** and BIRD lost another program's route for good. The next relay could not tell that from an administrator's choice.

| Option | Objection |
| --- | --- |
| Always write 1 at the start | Overrides hosts that set 0 on purpose, as the manual advises for containers. |
| Never clear it | A member's replacement costs 3.9 ms instead of 0.03 ms per group (journal 301). |
| A file in the data directory | A failback would need a writable disk. It outlives a reboot, and other relays do not see it. |
| A blackhole nexthop object as a marker | Chosen: it has exactly the setting's scope and lifetime. |

A daemon that scans between the crash and the restart still misses such routes until its next scan.

**zebra omitted weighted routes,** even with `--kernel-hide-backups`, because they still used the relay's nexthop groups. Other ids might suit zebra, but would collide with those that it and the kernel assign.
That mode rewrites each route at a failover anyway, so the groups gained nothing. It now writes plain multipath routes, and so never clears the setting above.
IPv6 refuses two equal paths, so next hops behind one gateway are merged and their weights added.

**A pin overrode a VPN.** With `lookup main suppress_prefixlength 0`, a copy of the default route as a host route is no longer suppressed. Asking the kernel (`ip route get`) is exact, but only until the relay's
own routes are installed, and so not after a restart or a later change. The relay therefore evaluates the rules itself over its copy of the other programs' routes, and follows the tables that they name.
If the lookup passes the relay's table and ends in another, the pin is a `throw`. If it ends before that table, the pin repeats the table's own route, which a tunnel's outer packets need.
