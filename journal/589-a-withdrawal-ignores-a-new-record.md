# A withdrawal ignored a new record (K89)

**Found by** the client tester (a model). In a full table, a running stream reported a withdrawal without a tombstone as `applied`, although another command had
left an undecided route for the prefix.

**Cause.** It knew only the records from its own start.

**Fix.** It reads the directory before the fresh read. Only announcements count, as in Python. Cost: that read, after a refusal only.

**Tests.** `fail_withdrawal_from_full_table_after_new_record_of_its_prefix`.
