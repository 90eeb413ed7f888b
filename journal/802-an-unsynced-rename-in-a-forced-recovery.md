# An unsynced rename in a forced recovery

**Found by** a model, by reading. A forced change renamed its `.collected` file into place, and synced that directory only after the members had stored the starting table.
A power loss in between could undo the rename, and the next run deletes the file under its temporary name. The survivors that it came from may be gone by then.

**Fix.** The directory is synced after the rename. It costs one `fsync`.

**Test.** `sync_directory_after_rename_of_collected_table` sees through inotify that the directory is opened after the rename. It loses no power: the coordinator's files are not on a simulated disk.

## A suspect that cannot happen

Can a checkpoint drop the last view of a node that has entered an epoch and is still catching up? A replica writes a checkpoint only once it has published a view of its own epoch, which has replaced that view.
An unfinished snapshot of the earlier epoch is completed from that last view itself, and its segment still holds the record of the epoch change.
