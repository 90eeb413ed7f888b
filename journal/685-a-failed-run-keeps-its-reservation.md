# A failed run made a running change fail

**Found by** the admin reviewer (a model). A regression of 682: a second run reserved the shared signer and ended. The first then sealed the nodes, was refused, and left writes stopped.

**Cause.** A run reserved its keys only once.

**Fix.** A reserved signer exits with 4. A run that misses the threshold for that reason reserves the keys again under a new number, and tries once more, as a rerun would. Reserving later would only narrow the window.

**Cost.** Two more calls of each signer in that case. The first version retried after any failure, which doubled the wait for a hung signer.

**Test.** `complete_run_whose_signer_a_failed_run_has_reserved`.
