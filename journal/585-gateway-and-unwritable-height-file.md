# A gateway that ended at one failed write

**Found** by the client tester (a model). With a file size limit of 0 for 2 s, a gateway exited.

**Cause.** It opened its client as a reader, for which an error of the height file is an error of the call.

**Fix.** It opens it as writers do, so the error is a warning. The view store already records each announced height. A gateway with a damaged view had relied on the height file alone, so it now also waits for that recorded height. If not even that can be overwritten, the export still pauses, since a restart could otherwise announce an older view.

**Tests.** `write_and_export_while_another_process_holds_height_file_lock`.
