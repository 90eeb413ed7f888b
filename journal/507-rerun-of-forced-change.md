# K7: The rerun of a forced change rolled a live cluster back

**Found by** the recovery tester (a model). The missing nodes returned after an interrupted run and saved updates. The advised rerun exited with 0 and dropped them.

**Cause.** Any file with a root counted as final. That is true only if a quorum is sealed.

**Fix.** A tombstone collection always stores its proof. If that does not verify, a rerun seals and builds the table again, and without `--force` needs a quorum. If a needed key has signed the earlier file, the rerun may only confirm its root, and otherwise refuses with the remedy. While the file is signed, the coordinator keeps sending the seal to the unreachable nodes.

**Cost.** A collection without `--signer` now writes the proof, which holds the whole table, while writes are stopped. Not measured.

**Test.** `keep_updates_saved_between_runs_of_forced_change`, `refuse_signed_forced_file_that_lacks_saved_updates`. `resume_forced_file_that_key_has_signed` guards the rerun that must still work.

A review of this fix found 688.
