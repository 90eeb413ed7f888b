# Crates by job, and files of the release as a fixture

## Problem

A design review found that the node depended on the edge relay and so on netlink, that the client library held server TLS and file locking,
that the epoch coordinator lived in the command line, and that the harness was one crate.

## Decisions

The move was one commit (321 files, +1,177 and -629 lines), produced by a script so that it could be applied again to newer code.
It added lines: six manifests, imports, and a library interface for the admin commands.

- **The node's log stays in `curlew-node`.** It is typed by the protocol's `LogRecord`, and `curlew-storage` lies below the protocol. Only the disk
  interface moved. One store for nodes and relays needs a generic record type and a migration of one format, which is more than a move.
- **Byzantine behaviors are in `curlew-simulator`.** Both the simulator and replay run them, and the harness depends on the simulator.
- **`admin check`, `init-node` and `restore` stay in the command line.** They need `curlew-node`, on which `curlew-admin` must not depend.
- **The fair queues were not merged.** They share a name, not an algorithm: nested asynchronous semaphores in the server, round robin under token
  buckets in catch-up, start-time fair queueing by bytes in the mempool and by processing time in the inbox.

## The upgrade fixture

The released program writes the fixture, and is killed while two of four nodes hold a vote for an undecided request.

The first fixture assumed that an epoch change writes the table into the snapshot. Its snapshots had 56 bytes and no chunk. The generator now rewrites
256 routes until each log reaches its limit. That gives about 14 MB of logs, in an archive of 83 kB with xz.

Signed cluster files fix the ports. So the test that starts processes runs in a network namespace, and the others open the files through the libraries.
