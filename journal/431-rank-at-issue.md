# Ranking a change by the instant of its issue

## Problem

Rank was chosen when a request was signed, from whatever the process knew then. That failed in both directions:

| Case | Result in 0.2.0 |
| --- | --- |
| A stream's line waits behind a full window in a partition. Another operator withdraws the prefix 3 s later. | The line is signed after the heal, and the route is back. |
| A stream is idle during an epoch change. Someone adds a route, and the stream withdraws it 10 s later. | It signs for the old epoch, is superseded, and exits 0. |
| `add` times out, then `revert` or `drain` runs with the same `state_directory`. | They plan from the table alone, exit 0, and the route appears. |

By reading, a long import had the first fault for each of its later requests. `BatchWriter` and Python had separate version logic, and no records.

## Decisions

**A change carries `issued_at`, and one component ranks it.** `RankAssigner` has no I/O, so its rules have a table test. It rounds to 1 ms, because a
request stores a version only where it differs from the previous one.

**The epoch is also that of the issue.** Our first design used the issue time with the newest epoch. A line queued in epoch 1 would then beat a later withdrawal
of epoch 1, since rank starts with the epoch. So the writer keeps the time at which it learned each epoch.

**Confirm the epoch when a change arrives, not in the background.** A subscription to certificates would cost every idle writer a pairing per view, and still
be wrong during a cut. A change after a second of silence costs one call to a near node instead. Receipts confirm the epoch of a busy writer.

**If the epoch was still too old, sign again with the same version.** A writer that was cut off cannot know whether its change came before the epoch change.
The receipt tells: a superseding entry with a lower version is an earlier write, and one with a higher version is a later one. An update that was *applied*
is signed again too, or an earlier undecided write of the new epoch could replace it. After a tombstone collection the later withdrawal may be gone, so the
change fails. Python used to sign such a change again.

**`drain` and `revert` treat a recorded write as if it were in the table.**

| Rejected | Why |
| --- | --- |
| Submit the recorded requests first | It certifies the very route that the operator wants to prevent, and unrelated abandoned writes. |
| Cancel every record, as `--replace` does | It would undo the requests in flight of a stream that shares the directory. |
| Fail while a record exists | Records exist after an outage, which is when these commands are needed. |

They check every recorded update, not only the highest of each prefix, because the highest may never arrive.

## What remains

A line's issue is when the stream reads it. Lines that wait in the pipe behind 16,384 queued ones get a later time.
`Client::sign_changes` stays outside this path: it is synchronous, and load generators must not pay two fsyncs per request. We did not measure that cost for `BatchWriter`.
