# A full table delayed a Python client's other changes

**Found by** the history tester (a model), as waits of up to 100 s on a starved host. The fixer of the writers (a model) reproduced it on 8 nodes with the testnet's delays.

**Cause.** A change of an existing prefix returns when its batch ends. A batch bisected its new prefixes even if none could fit, and each refused request visited all nodes one after another.

**Fix.** After a full table's refusal, the first new prefix is tried alone, and its refusal ends the batch. Each step of a failover asks as many nodes as have refused.

| New prefixes per second | Median call for an existing prefix, before | After |
| --- | --- | --- |
| 0 | 0.3 s | 0.7 s |
| 20 | 13.4 s | 2.8 s |
| 200 | 19.1 s | 2.5 s |
| 1,000 | 36.7 s | 4.8 s |

Each figure is one run of 10 s, at a load average of 77 to 135 on 8 cores. The first row takes no changed path, and so shows the noise. An idle machine was not measured.
Such a call still waits for two refused requests.

**Cost.** One more request if the table has room for some new prefixes. Faulty nodes that refuse a request make the client send it to more nodes at once.

**Test.** `test_write_beside_new_prefixes_of_full_table_returns_in_promised_time`: 11.7 s of simulated time before, and under 2 s now.
