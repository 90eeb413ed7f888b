# A Python call waited for a hung node in an epoch change

**Found by** a tester (a model) as a pause of 5.5 s, and traced by the admin fixer (a model). With one of four nodes suspended, a Python write during an epoch change failed after 3.3 s in one run, and took 2.0 to 4.2 s in nine. The machine was overloaded.

**Cause.** The other nodes close their connections as they enter the epoch. The client asks for the next cluster file only once every call has failed, so it waits for the hung node's timeout.

**Fix.** Once most nodes have failed, the client polls for the file beside the remaining calls, and abandons those when it has it. Cost: a poll of all nodes every 0.5 s during such a wait. Under that load, two writes took 2.9 and 4.4 s with it.
Under less load, one of four runs failed without it, and all four took at most 1.2 s with it.

**Test.** `test_call_leaves_ended_epoch_before_timeout_of_silent_node`.
