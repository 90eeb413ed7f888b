# F17: One administrator key evicted the starting table

**Found by** the first audit (a model), from the code, and reproduced by the admin fixer (a model). While a collection waited for its signatures, one administrator key and an operator key stored 32 other tables on each node.
The signed file then started an epoch whose table no node held, and writes stayed stopped.

**Cause.** All administrators shared one list of 32 stored starts.

**Fix.** Each administrator has its own file. The first keeps the old name, so an upgrade during a change loses nothing.

**Cost.** Up to 32 deltas per administrator on disk. A faulty coordinator can still spoil its own run, as it can by stopping.

**Test.** `keep_starting_table_beside_those_of_other_administrator`.
