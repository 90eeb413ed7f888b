# An import used one lane

**Problem.** An import of 2 million routes took 6.3 s (aim 3), 250,000 reroutes 1.6 to 2.1 s (1), and `route add` 258 ms (250). Entry 1243 took the cluster's rate for the limit.

## The limit

| Phase of an import, 4 nodes | Least time | How we counted |
| --- | --- | --- |
| Splitting 92 MB into lines | 0.4 s | One thread, since the input may be compressed or a pipe |
| Fresh read and plan | 0.2 s | One round trip, and one lookup per row |
| Submission | 1.3 s, and 0.2 for the last receipt | A node's protocol thread took 1.9 s for the import, 0.6 s of it for pairings. Ranking takes about as long, under one lock of the client. |

So the limit is about 2.1 s, and no thread was busy for more than half of the submission.

**The cause.** All requests went to the nearest node, since it had credit. A lane holds 4 MiB, so latency rose from 200 ms to over 1 s as the window grew, most of all for the IPv6 routes at the end.

## Changes

Two runs each on a machine with a load average near 100, so only the differences count. The nodes have the windows of `1ca1ce89`.

| Client | Submission of 2 million, s | Of 250,000, s |
| --- | --- | --- |
| As before: a first window of 8 requests, and one more per receipt | 5.9; 5.9 | 1.45; 1.43 |
| A first window of 32, and two more per receipt | 6.2; 6.3 | **1.12; 1.14** |
| **Also 1 MiB of large requests to each stream in turn** | **5.0; 4.7** | 1.29; 1.41 |

Spreading costs a short write some time, since the other nodes' links start slowly too. On an idle machine, an import of 100,000 routes took 1.01 s with the old window, 0.80 with 32, and 0.97 with 128: the links between idle nodes
take a burst no faster. A largest window of 256 gained nothing, and cost 70 to 80 MiB.

**A first trial of spreading showed no gain** (5.3 s against 5.0). The lanes then still had windows of their own.

| Other change | Own gain |
| --- | --- |
| Four threads parse a CSV file's rows. A row that fails there, or has several lines, is parsed again in order. | 1.9 s to 1.04, on the busy machine. With the check of next hops on the reading thread it was 1.45: the others' reference counts share that cache line. |
| The pipeline ranks a batch on its own thread, unless it must ask the nodes. With a task for each, a fifth of the window waited for ranks. | Submission of 2 million: 5.3, 5.0 and 5.6 s to 4.8, 4.7 and 4.7, alternating at a load average of 60 |
| A command compares its stored cluster file by its bytes, instead of parsing it a second time, and starts 6 worker threads instead of one per core | The second parse took 8 ms under `strace` |

## What stands in the way

- **Import:** the window of 256,000 updates, at a latency of 400 ms. A larger one exceeds the aim for memory, since a planned change takes 160 bytes.
- **Reroutes:** an import first downloads the table, for 0.7 s. Only that shows whether `max_entry_count` allows the file, and which entries have versions from the future. Without the download, three round trips of a lane remain.

**None of the final times has been measured on an idle machine.** The switches of these runs are in `982519d7`.
