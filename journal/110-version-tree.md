# 110: A version tree instead of reference counts

**Problem.** At full load the trie took about 10 of the nodes' 22 cores: 4.4 µs per update (009). The goal was 1.5 µs.

## Method

The `stream` section of the table benchmark joins 680 Zipf(0.9) updates per tick into 2 million entries (half real prefixes), keeps 16 to 20 versions, releases four at a time, and reads
96 MB between ticks, so that caches and TLB are empty, as with 120 processes. For the old trie it gave 4.4 to 6.2 µs, which fits the cluster's profile.

All figures in entries 110 to 115 are CPU time on a shared 8-core machine at **load averages of 20 to 90**, where one binary varies by 40% from minute to minute. Unless stated, the variants of
one comparison therefore ran at once, pinned to one core; equal code then agrees within about 3%. Compare within a table only.

My first measurements said that the new join was no faster (6.5 against 6.2 µs). A local build setting had turned off inlining between modules, which `perf` revealed by listing one-line functions.

## Roofline

By arithmetic, an update rewrites a leaf of 600 bytes and about 4.2 branches that no other update of its tick shares. With the unit costs of entry 011:

| Per update | Reference counts | Needed |
| --- | --- | --- |
| Uncached locations, 21 ns each if overlapped | about 40: old and new nodes, 13 siblings for their hashes and counts, and 18 nodes again on release | 10.4: old and new nodes |
| Atomic operations, 7 ns each | about 30 | none |
| Hash blocks | 23 at 32 ns | 23 at about 10 ns (111) |
| Bytes copied | 1.7 kB, about 0.2 µs | the same |
| Sum | 2.0 µs | 0.65 µs |

## Options

Storing each child's hash in its parent is easy. The sibling's reference count is the obstacle. Only the last option was built.

| Option | Assessment |
| --- | --- |
| Counts in a dense array | 900 kB, still mostly uncached, and still atomic |
| Each version keeps its successor alive and frees what that replaced | One slow reader retains all later garbage, without bound |
| Change in place, with undo logs | Readers of old views need locks |
| Link the copies of each branch in a list | Two misses per branch on release |
| **A tree of versions, like the dead lists of ZFS snapshots** | Each version lists the nodes that it replaced, and each pointer carries its node's generation and size. Releasing a version filters one array and reads no node. Forks work, and a pinned version retains only its own nodes. |

The price is raw pointers in six files. A test forks, joins and drops tables at random, and checks after each drop that exactly the reachable nodes are allocated.
The join became breadth-first in the same change, which replaces the separate prefetch pass.

## Result

| Run one after the other | Join µs | Release µs |
| --- | --- | --- |
| Reference counts | 4.14 | 1.24 |
| Version tree | 2.45 | 0.08 |

With entries 111 and 112, run at once: 3.54 + 0.90 before, 1.60 + 0.08 after, and leaves of 16 then took off another 8%. That is 2.9 times faster, and still over twice the roofline. By `perf`, about a third of the
remainder waits for memory at prefetch instructions, a fifth is hashing and a sixth is copying.

On the 32-core machine, full load went from 22.0 cores to 18.9 with entry 112; other changes landed between those builds too.
