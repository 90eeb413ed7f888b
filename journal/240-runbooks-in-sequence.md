# Following the runbooks in sequence

**Method.** I ran the README's commands and those of the command-line, testnet, edge relay, monitoring and deployment pages on 4 nodes, with about 35 ordinary mistakes, and compared
every exported metric name with the manual. I then ran the runbooks one after another on the same cluster: add a node, rotate a key, revoke a credential, lose a disk, lose the quorum, lose every node.
A script checked the links, paths, journal numbers, options and identifiers of all pages against the source. Each procedure worked alone. The two main faults needed two procedures in a row.

**A node that lost its disk stayed a standby for good** if it had joined, or rotated its keys, after the epoch of its `cluster_file`. That is every added node, since it starts with a file that does not list it.
The later files were on the lost disk, and a standby polled for them only if its disk held a starting table. The node logged one warning, `status` showed it as unreachable, and it refused the next epoch change.

| Option | Judgment |
| --- | --- |
| Tell the operator to copy the newest file | The manual says that nodes fetch it, and a damaged directory should need no more than emptying. |
| Write each new file to `cluster_file` | The service cannot write its configuration directory. |
| **A standby always polls** | One TLS handshake per second, which members refuse while no file lists it. It shows in their `failed_handshakes`. |

It is safe because a standby enters an epoch with a lost disk unless the file names its boot nonce, so it must pass the fence.
`rejoin_with_empty_disk_and_cluster_file_that_predates_membership` repeats the sequence and then needs that node's vote.

**`admin restore` refused a backup of the current epoch**, for the same reason: the empty directory knew only epoch 1. The command works offline, so the runbook now says to copy that epoch's file first.

**Other changes to the manual.**
- Without `init-node`, all nodes stay `lost`, and a late `init-node` refuses their directories. The page now gives the symptom and the repair. A flag to override the refusal would also reset a node that has voted.
- A write straight after the first start gets `unavailable`, so the page runs `status` first. Node addresses cannot be host names. `--signer` is not run by a shell, and its `--plan` is a file on the signer's host.
- The scenarios of `scripts/scenario` were listed nowhere. The import rules and the undo procedure stood twice.

**Left as it is.** `status` says "quorum reachable" while every node is `lost`; the state column is right. `admin check` accepts a revoked credential if the client never got the revoking file, since it works offline.

**Not run.** The Debian package, kernel routes, `scripts/demo`, `scripts/fuzz` and the checks of `scripts/rejoin`.
