# 112: Slabs on huge pages

**Problem.** After entries 110 and 111 half of a join's time was stalls, many of them on prefetch instructions, which wait for page walks. In a virtual machine a walk is two-dimensional.
On the 32-core machine that build saved no measurable CPU overall, and its largest node had 222 MiB. The method and its noise are described in entry 110.

| Variant | Join µs | Compared with | Resident bytes per entry |
| --- | --- | --- | --- |
| glibc behind a bounded pool of free blocks | 3.47 | | 57.2 |
| The same with `glibc.malloc.hugetlb=1` | 2.46 | 3.47 | 58.2 |
| jemalloc with huge pages, behind the pool | 2.72 | 2.42 for glibc with huge pages | 61.9 |
| **Own slabs on huge pages** | 1.60 | 2.47 for glibc, 1.79 with huge pages | 60.0 |

The glibc setting is an environment variable, which a program cannot rely on. jemalloc was slower and would change every other allocation too. The slabs replace the pool that we needed anyway, and a table that
one thread builds and another rewrites no longer occupies two heaps. The last row includes one more fix: a task re-read its node's pointer from the parent long after that had
left the cache, which was 27% of the samples in the join's main function.

## What gained nothing

| Attempt | Join µs | Without it |
| --- | --- | --- |
| Prefetch distance 16 instead of 8 | 3.37 | 3.37 |
| Prefetch new blocks 10 allocations ahead instead of 3 | 3.41 | 3.37 |
| Groups of 256 records instead of 1,024 (384 kept) | 3.33 | 3.37 |
| Groups of 128 instead of 384 | 1.67 | 1.60 |
| Separate slabs for each level of branches | 1.61 | 1.60 |
| The same, with free lists sorted by address | 1.65 | 1.60 |
| Non-temporal stores for leaves; for all nodes | 1.56; 1.57 | 1.60 |

## Returning memory

A slab of 16 KiB is reusable by another class, or returned, only when all its blocks are free. Instead of counting per slab, which is a cache miss per release, the pool sorts its free lists whenever they have grown by 16 MiB.

Removing tombstones in place would leave nearly every old slab partly used. It now copies the table into empty slabs, which also deleted the code for collapsing branches. Removing 786,552 tombstones of
2 million entries took 332 ms and returned 72.7 MB. The cost is two tables in memory for a moment.

I first accepted that a burst's peak stays resident. Then a 120-node run had a largest node of 300 MiB against a mean of 179, already at the end of the import, during which some nodes had caught up.
The node now returns idle slabs and free glibc memory every 3 s. That is not enough for the trie, whose live nodes end up scattered over all slabs. So when 24 MiB are free, the highest slabs
are *drained*: their free blocks are not reused, and ordinary updates empty them. The benchmark's `burst` section, in resident MB:

| Seconds of 20,000 updates/s after the burst | 0 | 120 | 600 |
| --- | --- | --- | --- |
| Returning empty slabs | 319 | 296 | 299 |
| Also draining | 317 | 175 | 167 |

Without updates nothing drains, and neither change lowers the peak itself. Relays do not run the periodic release.

Separately, sorting a batch of 500,000 records left 22 MB resident (69.0 against 58.0 bytes per entry), because glibc raises its thresholds to the largest freed buffer. The node now fixes them at 4 and 8 MiB.
