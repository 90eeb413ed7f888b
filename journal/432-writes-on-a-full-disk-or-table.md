# Writes with a full disk, a full table or a blocked pipe

## A full disk

`withdraw` failed because it could not record its request. Reading the path showed two more writes that could stop it: a new height file, and the cluster
file of a new epoch.

A reserve file that is deleted on demand would keep the record. It does not help a new directory or a read-only remount, and whatever filled the disk takes the space.
So a failure of any of the three is a warning. The version still orders the write, as between two directories. We first meant this for withdrawals only,
but a discard route or a drain is as urgent, and is an announcement. Reads still need the height file, since their promise rests on it.

The archiver deleted expired segments after a write, so on a full disk never. It now deletes by the time of the view that it is about to write.
The newest segment holds the routes from before a gap, so even when it has expired it goes only after `ENOSPC`.

## A full table

Nodes refuse a whole request, so one new prefix failed every withdrawal that was batched with it.

| Option | Requests for 2,000 lines that do not fit |
| --- | --- |
| Send each line alone | 2,000 |
| Bisect every refused half | 3,999 |
| Read the prefixes, send those with an entry, then bisect for the leading new ones that fit | 12 |

We chose the last. The parts keep their ranks, so they cannot overtake later lines.

The tombstone of an absent prefix is a new entry. Admitting those above the limit would let one key grow the table without bound. Instead a fresh read proves that there is
nothing to withdraw. It waits for the writer's earlier requests, one of which might still announce the prefix.

## Unread results

A stream wrote results in its event loop, so a full pipe stopped all routes without a message. Dropping results would break "one result per line", and exiting would
punish a consumer that pauses. So a thread writes them from a buffer of 64 MiB, and a warning starts after 3 s, long before the stream applies backpressure.
