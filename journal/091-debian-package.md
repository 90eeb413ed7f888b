# The Debian package

**Problem.** A node holds keys and faces the network, so it should run confined. And package tools restart services on upgrade, which
can stop a quorum. The alternatives below were reasoned about, not built.

| Choice | Instead of | Why |
| --- | --- | --- |
| `curlew man-pages` and `curlew completions` | A build script, or committed files | They cannot drift, and `cargo install` users get them. |
| A script around `dpkg-deb` | cargo-deb, debhelper | It needs no further tool, and can package a binary that has been tested. |
| Two static users | `DynamicUser=` | `init-node` and `restore` write the data directory outside the service. The relay cannot read the node's key. |
| No restart on upgrade | Debian's default | Unattended upgrades could restart more than f nodes at once. |
| `CAP_NET_ADMIN` in an optional drop-in | Always | Only `--kernel-table` needs it. |
| `@resources` system calls allowed | The usual `~@resources` | Nodes lower the priority of background threads. A denial would only log a warning, and let them compete with votes. |

## What was checked

A debug binary was packaged and extracted into a temporary root; nothing was installed.

- `postinst` created both users and the data directory in that root.
- `systemd-analyze verify` accepted both units. `systemd-analyze security` rated the exposure 1.5 for the node, 1.6 for the relay and 1.8 with the drop-in.
- The extracted binary ran 4 nodes and a relay from the example configurations as `nobody`, certified a route, and exited with 0 on SIGTERM.
- Under `strace`, the node used 66 distinct system calls and the relay 58. The filter allows all of them, and every address family used.

Not checked: the units under a running systemd, kernel routes under the drop-in, `prerm` and `postrm`, lintian, and `cargo install --git`.
