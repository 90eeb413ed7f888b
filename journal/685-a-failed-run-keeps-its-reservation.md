# A failed run made a running change fail

**Found by** the admin reviewer (a model). A regression of 682: a second run reserved the shared signer and ended. The first then sealed the nodes, was refused, and left writes stopped.

**Cause.** A run reserved its keys only once.

**Fix.** A run whose cluster file misses the threshold reserves the keys again under a new number, and tries once more, as a rerun would. Reserving later would only narrow the window.

**Cost.** A signer that fails for another reason is called twice more, and a hung one that is needed takes `--timeout-s` twice.

**Test.** `complete_run_whose_signer_a_failed_run_has_reserved`.
