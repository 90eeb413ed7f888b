# Two runs that share only remote signers divided the keys

**Found by** the admin fixer (a model), from the code of 536, and then reproduced. With three of four keys needed, each run got one of the two signers. Both failed, and the nodes stayed sealed.

**Cause.** A signer checked that its key was free when it signed the plan, and promised nothing.

**Fix.** The promise of Paxos. Each run has a number, from its clock and above that of its local keys' last run. A key records the number with the plan, and refuses lower ones.
The highest run whose plan reaches the threshold so has enough keys that no other file can bind. A resumed run reserves the keys again. Clocks affect only which run wins.

Rejected, by reasoning: a reservation for the first run needs an expiry. One for the last to arrive divides the keys if two signers see different orders. A lock on the nodes ends with the coordinator's connection, while its signers may still run.

**Cost.** A rerun on another host whose clock is slower is refused until that clock has passed the first run's start, or the named file is removed.
A rerun calls each signer once more. Signers and coordinators of earlier releases work, without this protection.

**Tests.** `complete_one_of_concurrent_runs_that_share_only_remote_signers`. `resume_run_after_later_one_was_interrupted` guards the rerun.
