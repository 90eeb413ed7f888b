# One store

**Problem.** Seven stores each had their own code for creating a file atomically, appending, removing a torn frame and telling damage from a newer format. Three error types said the same.
Only the node's ran on the simulated disk, so the crash safety of the others rested on tests that edit files by hand.

| Option | Assessment; only the last was built |
| --- | --- |
| One log that also owns its segments, snapshots and compaction | The policies have nothing in common. The node reuses two files and writes a fuzzy snapshot, the view store replaces all its segments, an archive's segments are independent, and the gateway has one file. Each would be a mode. |
| A new common format | Every store would need a migration, which is more code than the formats' differences. |
| An embedded database | The same, and the node would lose its one sync per commit without a metadata change. |
| **Share the file, and keep the policies** (`57b8a893`) | `Segment` creates and reads a file of records, `SegmentLog` appends to it, and a value file is a segment with one record. No byte on disk has changed. |

The record type is a parameter of the methods, not of the log: the node and the gateway append borrowed records and read owned ones.
A client's height file and its undecided requests use only `Disk`. Many processes share them, so neither can be a log with one writer.

**Wrong guess.** I expected to delete about 500 lines. The stores lost 257 and the shared crate gained 116, because `Disk` had to grow from 11 operations to 24 for listing, shared reads and reserved space.

## Disk failures

`inject_each_failure` runs a test once for each operation of a store and each of three failures: all later operations fail, one fails, or the disk becomes full. A power loss follows.
The view store, the chunk file, the archive, the gateway's log, the height file and the undecided requests passed at the first run, so the tests found no bug.

To see whether they can fail, I made eight changes to the shared code: no sync of an append, of a new file, of the directory or before a read; a failed append that keeps its offset or its bytes; a torn frame that stays; and segments
that are removed before their snapshot. The tests of `curlew-storage` caught six, and both others once they also checked the file's length.

The height file's test assumes that a write inside one sector is atomic, as the product does. The node's `unreachable-nodes` and the cluster files are still written by path, and have no such test.

## Snapshots stay as frequent

Snapshots are 0.8 of 24.5 cores for 16 nodes at Peak. For 2 million synthetic entries on a busy host, reading takes 170 ms of CPU time and encoding 640 to 720 ms. The profile is flat: the dictionaries are about a quarter, and zstd an eighth.
A cache in place of the exact dictionary is not possible, since the streaming decoder refuses a repeated field. A log three times as long would save about 0.5 of those cores, on a thread that already yields to all others,
and by the figures of 20 million entries add about a second to the worst restart. I changed neither.
