# A full table delayed a Python client's other changes (partly open)

**Found by** the history tester (a model), as waits of up to 100 s on a starved host. The fixer of the writers (a model) reproduced it on 8 nodes with the testnet's delays.

**Cause.** A change of an existing prefix returns when its batch ends. A batch bisected its new prefixes even if none could fit, and each refused request visited all nodes one after another.

**Fix.** After a full table's refusal, the first new prefix is tried alone, and its refusal ends the batch. Each step of a failover asks as many nodes as have refused.

| New prefixes per second | Median call for an existing prefix, before | After |
| --- | --- | --- |
| 0 | 0.3 s | 0.2 s |
| 20 | 13.4 s | 1.6 s |
| 200 | 19.1 s | 1.6 s |
| 1,000 | 36.7 s | 2.3 s |

Each figure is one run of 10 s on 8 cores, at a load average of about 77 before and 11 after. At about 95, the fixed client took 0.7, 2.8, 2.5 and 4.8 s.

**What stays open.** Such a call still waits for two refused requests, and for one of the eight running batches to end. The slowest took 2.4 s at 20 per second, and 3.3 s at 1,000.

**Cost.** One more request if the table has room for some new prefixes. Faulty nodes that refuse a request make the client send it to more nodes at once.

**Test.** `test_write_beside_new_prefixes_of_full_table_returns_in_promised_time`: 11.7 s of simulated time before, and under 2 s now. Its case with eight earlier batches is an expected failure.
