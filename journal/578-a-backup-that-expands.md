# A backup that expands (K78, open)

**Found by** the operations tester (a model). A backup of 18 kB with a genuine certificate made `admin restore` take 525 MiB before it refused the file.

**Cause.** `decode_backup` limits records but not bytes. By reading, so do archive segments and starting tables.

**No fix is built yet.** A limit from `max_entry_count` alone could refuse a genuine backup, since a table can exceed it (548).

**Test.** `tests/known_issues/crafted_backup_exhausts_memory.sh`, an expected failure.
