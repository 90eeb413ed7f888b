# 084: Testing the seal rules

**Problem.** On loopback a vote becomes a certificate within milliseconds, so a process test rarely seals a node whose `pending` matters. It would probably pass with a wrong starting table.

The rule that builds the starting table is therefore one function without I/O (`SealReplies`), shared by the coordinator and the simulator. The simulator seals nodes under load
with wide-area delays. Its oracle then checks the table against every header that the sent votes could certify.

| Mutation | Result |
| --- | --- |
| A restart forgets the seal | caught |
| Pending requests are not joined | caught |
| The boot record rule is off | caught |

The simulator runs one cluster file, so entering the next epoch is covered only by the process tests, which have no lying nodes.
