# Assumptions about files, transports, netlink and MRT

A reader who wrote none of this code compared it with what it relies on. "Read" means that code was compared with source or a specification and nothing was run.
Library sources were opened at the locked versions: h2 0.4.21, hyper 1.13.1, tonic 0.14.11, axum 0.8.9, quinn-proto 0.11.19, rtnetlink and netlink-proto 1.0.0.
The text of the RFCs, and the documentation of Linux and systemd, was recalled and not opened. The machine was loaded, nothing was timed, and no power was cut.

## Files

| Assumption | Against | Result |
| --- | --- | --- |
| The node's log syncs before it votes, stops at a failed sync, and syncs each rename | Read | Holds |
| `O_DIRECT` mixes with buffered writes | Read | Holds: one thread writes, Linux flushes and invalidates the range, and `fdatasync` covers the inode |
| What a relay loads is on disk | Read | **Fault.** After a kill between write and sync it served the page cache, so a power loss could take a served view back. It now shares the node's sync, evict and read, and syncs the directory. |
| A missing snapshot is a new relay | `Path::exists` | **Fault.** Any `stat` error counted as missing. |
| A relay recovers from a full disk | Read | **Fault.** The unfinished snapshot stayed and kept the disk full. |
| The client's height is durable after `fdatasync` | Read | **Fault.** After a failed sync the retry synced a clean page. The record is now written before each sync. |
| Admin commands never overwrite | Read | **Fault.** They checked, then renamed; `backup` downloads the table in between. The rename now refuses an existing name. |
| An atomic write updates the named file | Read | **Fault.** `admin sign` on a symbolic link replaced the link, and reset the mode. Only `--receipt` handled links, without a sync. |
| Exit code 2, which systemd does not restart, means a bad configuration | The units | **Two faults:** a node that could not write `epoch-N.toml`, and a relay whose `--listen` name did not resolve yet. |
| Reading the table needs a credential | File modes | **Fault.** Backups were 0644, and data directories outside the package 0755. |
| An export that cannot write fails | Read | Holds: each writer is flushed, and a broken pipe gives exit code 1 |

## Transports

| Assumption | Against | Result |
| --- | --- | --- |
| The 2 MiB HTTP/2 window bounds request memory | tonic `decode.rs` | **Fault.** tonic buffers up to the message limit in each of 4,096 streams: 16 GiB per connection. Large incomplete requests now share 128 MiB and have 30 s. Requests under 16 KiB are exempt, so that a full budget refuses no ordinary update. |
| Verification has a bounded queue | Another reviewer's report | **Fault.** Requests above 8 KiB waited in tokio's blocking queue, and outlived their streams. |
| The node's HTTP port has limits | `axum::serve` | **Fault.** It sets no timer and no connection limit, and a node without descriptors exits at its next snapshot. The relay's server had no timeout for a body or an unread response, and its 512 connections exceeded the 128 reserved descriptors. Both now use one server. |
| Messages fit their limits | Each generated client and server | **Fault** for cluster files: a plan above 4 MiB passed `CheckPlan`, sealed the epoch, and could not be distributed. Plans are now limited to 3 MiB. Requests, chunks and evidence fit. A seal reply of an honest proposer's whole window computes to 64.0 MB, of 67.1. |
| Small frames do not close a connection | h2 `counts.rs` | Holds narrowly: 4,096 streams times 256 bytes equals the budget. Now a compile-time assertion. |
| Mass cancellation does not close a connection | h2 `recv.rs` | Holds. The separate limit of 1,024 local resets costs only a reconnection. |
| Half-open connections end | Read | Holds for gRPC (pings) and the mesh (its own probes) |
| A stream stays below quinn's 1,024 chunks | `assembler.rs` | Holds: streams are read at once and out of order |

## Netlink

| Assumption | Against | Result |
| --- | --- | --- |
| A route dump is complete or flagged | `fib6_dump_table`, and a run on Linux 7.3 | **Fault**, below |
| An interrupted dump is retried | rtnetlink `dump_stream.rs` | **Fault** for addresses and nexthop objects: the audit went on with stale or no objects, for 60 s. They now get 16 attempts. The test injects the error. |
| `ENOBUFS` loses no link change | netlink-proto `framed.rs` | Holds: it arrives as a message, which starts an audit |
| A table that does not exist yet can be dumped | A new test | Holds. My guess of `ENOENT` was wrong: the socket has no strict checking. |
| A restart keeps traffic off dead next hops | The manual's caveat | **Fault.** It failed back to them. Down reports are now stored. |

With 5,000 routes, I deleted the first 100 during a dump. All 5,000 were listed, so the first guess seemed wrong. The walk restarts only after an insertion:
with one added, the IPv6 dump listed 4,900 and set no flag. IPv4 listed 5,000. The relay writes while it audits, and it neither changed nor withdrew a skipped route
until the next audit. Now a withdrawal always sends its deletion, and after `EEXIST` the relay deletes its own route and adds it again, unless that route was
already right. `NLM_F_REPLACE` would avoid the gap between the two, but would overwrite another program's route. Pausing writes during the dump would delay every update.

## Import

| Assumption | Against | Result |
| --- | --- | --- |
| Subtypes, ADD-PATH, both forms of MP_REACH_NLRI, extended length, trailing prefix bits, concatenated and truncated archives | Read; existing tests | Hold |
| A session reset changes nothing | RFC 4271 | **Fault.** Routes that the peer never announced again were imported. They are now dropped. Withdrawing them would let the end of a collector's session delete live routes. The sample's last state change became 5 to 1, since 6 to 1 now has this effect. |
| An announcement without a next hop can be skipped | RFC 4271 | **Fault.** The route that it replaced was imported. |
| Of a repeated attribute the last counts | RFC 7606 | **Fault.** The first does. |
| Real update files | `bgpdump -m` reduced by an awk script with the new rule | Equal for all 41 peers of three files, which have 22 session ends |
| Saved variants of CSV, JSON and bgpdump text | 125 generated variants | No misread and no crash. `10.0`, as pandas writes it, is now accepted. |
| A cut CSV file is refused | Read | **Fault.** A cut inside the last next hop could give another valid address. A cut inside the last column, or between rows, remains undetectable. |

With the five fixes in the relay and its server reverted (sync at load, full disk, request budget, skipped routes, stored health), each one's new test failed.

## Left as it is

- Server budgets are not per credential. One holder can use up the budget of large requests until it is revoked, and small incomplete requests are bounded only by the numbers of streams and connections.
- A route that another program deletes is missing for up to 60 s. Route notifications would also deliver the relay's own 20,000 changes per second.
- The loopback HTTP ports do not check `Host`, so DNS rebinding could read lookups through a browser on that host. A check would break local reverse proxies.
- A client's ping waits behind its upload, so an uplink that queues more than 3 s closes the connection.
- Two BGP peers with one address count as one.
