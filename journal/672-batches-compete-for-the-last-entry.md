# A stream's batches compete for the last entry

**Found by** a test: `fail_only_lines_that_do_not_fit_in_table` failed in 1 of 9 runs under load. Line 6 took the entry that line 2 was expected to get.

**Cause.** The test assumed that its six lines share a batch. With line 6 sent 20 ms later, 3 of 3 runs gave that result: its batch commits while the refused one is bisected.
Each result is true, and no promise orders different prefixes.

**Fix.** The product is unchanged, since ordering the batches would end their pipelining. The test submits the six changes as one batch of the library, and then as lines to the full table, with the same expected results.

**Tests.** That test passed 6 of 6 runs.
