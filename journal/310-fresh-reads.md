# Fresh reads

## Problem

One second into a cut, `import --replace` in the isolated region exited 0: its stale view equalled the file, and the only guard was an age limit of 3 s. Any age
limit has such a window, and depends on a clock. A client whose height file was emptied had the same problem from the other side: it took the file for new.

## Options

| Option | Why not |
| --- | --- |
| A lower age limit | A smaller window, and refusals during each change of proposer |
| The newest certificates of q nodes | A receipt's certificate may exist at one node only |
| Commit a no-op, and read above its receipt | Needs an operator key, and an entry in the table |
| `signed_height` from the status snapshot | Up to 100 ms old, which is longer than the path from a vote to a receipt |
| **`signed_height`, published before the vote's log record is written** | Chosen |

The client waits for a certificate at or above the q-th lowest report, not the highest of the first q. Otherwise one liar could block it. The threshold can only fall
as more reports come. An idle cluster certifies an empty proposal every 250 ms, and a later term passes any height that was signed and never certified.

A sealed node reports nothing, because the next epoch may have receipts. A node that has passed the fence with an empty disk reports its decided height,
which covers the votes that it forgot. The report is a field of `GetCertificate`, so the same round trip usually brings the certificate too.

## `add` and `withdraw` do not start with one

A fresh read opens a connection to every node. An `applied` receipt needs none: its view was proposed after the command began. Only `superseded`, or a version
taken from an old timestamp, can come from a stale read, and the receipt shows both. Then the command makes a fresh read and writes once more.

## The height file

The file now has a record from its creation on, so empty means lost, and the next read is fresh. A receipt must not end that state: a `superseded` one may come
from an old view. It must not be dropped either, or a concurrent repair would end below it. So it is stored under a second magic number, as a lower bound.
