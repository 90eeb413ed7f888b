# Forged cluster files delayed the true one

**Found by** the first audit (a model), as a suspect. The admin fixer (a model) measured it.

**Cause.** Any credential may call `AddClusterFile`, and the calls wait in one queue. Each decoded two BLS keys per node of its file before it checked the current administrators' signatures.
Beside one Python thread that sent files of 256 nodes, the true file waited 0.29 and 0.62 s in two runs on a busy machine, and 0.04 s in one run after the fix. No blocking of all threads was seen: a semaphore bounds them.

**Fix.** The signatures are checked first.

**Cost.** One more check of each true file.

**Test.** `refuse_unsigned_file_before_decoding_its_keys`.
