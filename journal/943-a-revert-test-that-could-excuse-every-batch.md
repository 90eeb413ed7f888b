# A revert test that could excuse every batch

Entry [741](741-weak-tests.md) left `revoke_leaked_key_and_undo_only_its_changes_under_load` with two weaknesses. On a slow machine it excused every archived batch as disturbed, and no run exited with 0.

A limit on the excused batches would assert the machine's speed. The test now writes small batches until 1,000 updates are undisturbed, and fails if they never are. Its updates and expected counts are unchanged.
`exit_with_success_after_undo_of_leaked_key_without_gap` follows the runbook for one undisturbed batch, and expects exit code 0 and the exact routes.
