# Nodes refused an earlier epoch's starting table

**Found by** the admin reviewer (a model). The recovery of 681 ended with "0 nodes stored the starting table".

**Cause.** A concurrent fix added a check of the root while decoding, with the `starting_root` of the node's own epoch. The test of 681 passed because both epochs had the same root.

**Fix.** The check takes the root of the table's epoch, at no cost.

**Test.** `recover_from_starting_table_of_earlier_epoch`, whose later epoch now collects a tombstone.
