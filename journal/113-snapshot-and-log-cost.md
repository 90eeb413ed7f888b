# 113: The CPU cost of snapshots and the log

**Problem.** At full load snapshots took 2.2 cores and the log 1 (009). The method and its noise are described in entry 110.

## Snapshots

Reading 2 million entries takes about 60 ms, so nearly everything was the column encoder, and mostly its dictionaries, not zstd.

| Encoder, for a table after 450,000 updates | ms |
| --- | --- |
| SipHash dictionaries | 552 |
| **foldhash, a shortcut for a repeated field, no key copies** | 364 |
| Also short fields packed into integers (reverted) | 348 |

Uncompressed snapshots were only reasoned about: they would write five times the bytes to the disk that votes wait for.

The other factor is frequency, which restart time limits. Recovery now sorts 500,000 records at once, where it had joined 65,536, and releases old nodes as it goes. It costs 0.5 to 0.6 µs per update.
So the log limit went from 24 to 36 bytes per entry and the lowest threshold from 50 to 60%, which makes snapshots 1.6 times rarer. Together: 2.3 times less CPU.

In `storage_benchmark` (release build, wall time, load average 10 to 14, two runs), recovery took 0.55 and 0.64 s from the snapshot alone, and 2.48 and 2.51 s with a full log of 72 MB.
Connecting and passing the fence come on top, so the worst case has little slack under 3 s, and the limit cannot rise further.

## The log

Its cost is the kernel's, per sync. On the 32-core machine the shared disk saturated at 4,400 commits/s. Throwaway programs wrote 16 KiB per commit, alternating between the variants:

| Variant | µs of CPU per commit | Buffered write and `fdatasync` |
| --- | --- | --- |
| `O_DSYNC` | 222 | 236 |
| `O_DIRECT` and `O_DSYNC` | 210 | 236 |
| **`O_DIRECT` and `fdatasync`** | 217 | 236 |
| The same in a growing file; growing by 1 MiB instead of 256 KiB | 174; 160 | 185 |
| Buffered, dropping the cached pages | 199 | 185 |

I expected `O_DIRECT | O_DSYNC` to need one device request. Every variant waits three times: for the data, for what must be the inode's block (this ext4 has no journal, and each write changes the modification time), and for the flush, since the device has no
forced unit access. I then expected the mount option `lazytime` to help. At full load it did not (p99 340 against 311 ms).

`O_DIRECT` was kept because allocating page cache was a fifth of the log thread's profile. **The log is not several times cheaper**; that needs fewer commits.
