# K68: A survivor that had missed an epoch could not be recovered from

**Found by** the operations tester (a model). Every recovery failed, and the newest cluster file made the survivor discard the last copy of the table.

**Cause.** Only a view of the newest epoch could start a change, and a node discarded its table before it had a replacement.

**Fix.** A member that enters an epoch without its starting table first writes its view to `previous-view`. A forced change sends each survivor the files that it has missed, and accepts a view of any epoch of the chain. The first two attempts failed with replacements that knew only the newest file, and so could not verify that view. They now get the earlier files, and use them at once.

**Cost.** Such a member writes its whole table once. The file goes when it holds a view of the new epoch.

**Test.** `recover_from_survivor_that_missed_tombstone_collection`.
