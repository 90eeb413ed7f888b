# A rejoin on real processes

**Problem.** 70 million updates take an hour at full load, and 120 nodes on 32 vCPUs carry little more than that. Updates to neighboring prefixes share leaves and are cheaper.

**Method.** The trace sweeps `table.csv` 35 times in key order with a new metric each time, in requests of 2,500 at 100,000 updates/s, from the seven connected regions. A normal full-load trace follows, with the
100 Mbit/s limit and the heal. The sweep ran at p99 334 ms. Mean RSS went from 177 MiB at 100 s to 183 MiB at the end, and the largest data directory stayed near 105 MiB.

**What failed.** The region was current 10 s after the heal, but the extra CPU tipped the cluster into the collapse of 009: p99 4.7 s and 7 term changes.

**After the fixes of 009**, and with far-behind nodes no longer fetching proposals, we repeated the heal after a single sweep, which also changes every prefix. It took 9 s, and 15.1 MB crossed the wide area for a snapshot of 11.8 MB.
There was no term change, but p99 elsewhere was 1,260 ms after the heal against 366 ms before it. The target is 15%. Fifteen nodes rebuilding their tables share the cores of all the others here; we have not separated that from any effect on the links.

After a 65 s cut that changed about 0.1% of the prefixes, 1.18 MB crossed for a snapshot of 9.9 MB: 12%, against a target of 10% and 9% in simulation (024). We have not found the difference.
