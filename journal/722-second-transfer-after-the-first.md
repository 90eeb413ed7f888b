# A transfer that started again after its end (F46)

**Found** by a model that read the tests: the slow-link test ran only seed 1, and another seed was known to fail it. Of seeds 0 to 11, three sent a second plan query.

**Cause.** The failure was real. Refused delta queries start a transfer. If such a query was still open when the transfer ended, its refusals counted for the new height too, and started another transfer for a gap of under a second.
A node refuses writes during a transfer.

**Fix.** Refusals count only for the height that they answer.

**Test.** `finish_one_pass_when_each_chunk_takes_most_of_retention` now runs seeds 0 to 7 with the same assertions.
