# Cancelling an undecided write

## Problem

On 8 nodes, region 3's links were delayed by 4,500 ms. `route add` there exited 4, and a command in region 0 cancelled it with exit 0. Clocks were set with
`faketime`. The table 6 s later:

| Case | State directories | `74aeff0` | Now |
| --- | --- | --- | --- |
| The writer's clock is 60 s fast | Two | The route is back | No route |
| The canceller's clock is 60 s slow | Two | The route is back | No route |
| An earlier writer's clock was an hour fast | Two | The route is back | No route |
| Cancelled by `import --replace` | One | The route is back | No route |

## Decisions

**Record before sending.** A record made at the failure would miss Ctrl-C and SIGKILL. The record is the signed request, named by its hash, so it needs no format
and no lock. It costs two fsyncs per request, which is why `Client::submit_request` does not make it and `Writer` does.

**Take the time from the certificate if the clock contradicts it.** The record does nothing between two directories. A client cannot tell a fast clock from a stale
view. A fresh read can, but a write would then need a path from the client to q nodes. So the client assumes the worse case and signs with the old timestamp.
If the receipt shows that the view was stale, it writes again.

**Order the successors of a future version by time.** Both writers used to sign V + 1, and the announcement won the tie. Adding the Unix time in seconds to V would
order them, but moves the version 30 minutes further ahead with each write. The increment is instead 100,000 minus the lead in seconds, modulo 100,000: at most 0.1 s
per write, and a wrong order only if the lead crosses a multiple of 28 hours between the two writes.

## What remains

`--replace` from another directory cannot cancel a write that it has never seen. The lattice has no tombstone for a range of prefixes.
