# The log: one frame per sync, in two reused files

**Problem.** `fdatasync` is on the commit path twice. Recovery must also tell a torn tail from damage to synced records. Calling a torn tail "lost"
stops a cluster for good after a power loss on all nodes; calling damage "torn" makes a node forget votes.

**Cost of a sync.** A throwaway program wrote 8 KiB and synced every 20 ms, 100 times per writer, on ext4 on a virtual disk (8 cores, load average 1.4).
Two runs, in ms:

| File | 1 writer, p50 | 120 writers, p50 | 120 writers, p99 |
| --- | --- | --- | --- |
| Appended | 1.03, 0.89 | 1.88, 1.35 | 9.2, 11.2 |
| After `posix_fallocate` | 1.04, 1.02 | 1.22, 0.92 | 6.3, 6.7 |
| Overwritten | 0.72, 0.76 | 0.88, 0.66 | 6.2, 5.6 |

Overwriting halves the median with 120 writers. Filling each new segment with zeros would write every byte twice, so two files are reused in turn.

**Torn or damaged.** The rejected options were reasoned about, not built.

| Option | Defect |
| --- | --- |
| A checksum per record; a valid record after an invalid one means damage | The sectors of one group commit can persist out of order, so a plain power loss looks like damage. |
| Numbered segment files | If the newest file is deleted, the rest looks like an intact, older disk. |
| A header in each reused file | A torn header in the free file cannot be told from a damaged header in the live one. |
| **Chosen:** one frame per sync, three fixed file names, the segment id as the frames' salt | Pads each sync to 4 KiB |

Only the last frame can be unsynced, so any later valid header proves damage. The salt is random because operators choose bytes in the log: with a
known salt, a request could imitate a later header and turn a cluster-wide power loss into lost disks everywhere.

Syncing before reading at recovery is not enough. After a failed `fsync` Linux can keep unwritten pages as clean, so recovery also evicts the
files from the page cache. The simulated disk models that outcome; it was not tested on a failing device.

**What failed.** The first version treated a file that ends at a frame boundary or in a payload as truncated. A test that truncates each file at every
third byte found the gap: a file cut inside a frame's 24-byte header passed as a torn tail, and silently lost all later frames. A file must now
extend a whole block past its last frame.
