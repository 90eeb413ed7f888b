# A coordinator with a fast clock blocked a signer

**Found by** the admin fixer (a model), as the stated cost of [682](682-runs-that-share-only-remote-signers.md). After a run on a host whose clock was a year ahead, the signer refused every other host until someone removed a file beside its key. The nodes could be sealed meanwhile.

**Cause.** A run's number came only from its clock and its local keys.

**Fix.** As in Paxos, the refusal carries the reserved number, on the signer's standard output. The coordinator reserves the keys once more, above it.

**Cost.** One more call of each signer in that case. An earlier run that is refused at its plan now displaces the later one, which then retries as in 685.

**Test.** `complete_run_whose_signer_a_host_with_fast_clock_has_reserved`.

**A regression**, found by the core reviewer (a model): two runs above one reservation both took its successor, and divided the keys. A number that is not from the clock now has a random increment below 2^32.
Test: `choose_distinct_run_numbers_above_one_reservation`.
