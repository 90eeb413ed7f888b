# A backup that expands (K78, S45)

**Found by** the operations tester (a model). A backup of 18 kB with a genuine certificate made `admin restore` take 525 MiB before it refused the file.

**Cause.** `decode_backup` limits records but not bytes. By reading, so do archive segments and starting tables.

**Fix.** A delta of over 16 MiB is first decoded in parts of 4,096 records, which are hashed and dropped. Only if that gives the certified root is it decoded into memory.
Backups, starting root proofs, a coordinator's tables and archives use this. An archive's reader also verifies a certificate once per 100,000 records, since a forger could supply the root too.

**Rejected without building.** A limit from `max_entry_count` could refuse a genuine backup (548), and would still allow 700 MB of records. A new format would not help while the old one must open.

**Cost.** A large table is decoded and hashed twice.

**The dictionaries** at first stayed in memory, and a file of 3.9 MB with distinct fields still took 569 MiB. The pass now reads each dictionary again for every 262,144 records, and keeps only the fields that these use.
Its time therefore grows with the square of a dictionary's size: 8 passes for 2 million records. We rejected a temporary file, which a full disk would turn into a failed restore.

**Tests.** `test_refuse_crafted_delta_in_little_memory`, which replaces the script of the known issue and uses valid records instead of zeros. `compute_root_of_join_without_building_it`, `join_large_delta_only_with_its_root`, `compute_root_of_delta_whose_records_use_much_earlier_fields`.
