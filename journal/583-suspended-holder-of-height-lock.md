# A suspended process that holds the height file's lock

**Found** by the client tester (a model). After SIGSTOP reached `route watch` at the wrong moment, commands of its `state_directory` hung without a message, and a gateway kept a withdrawn route.

**Cause.** Rust and Python waited for the `flock` without a timeout.

**Fix.** Both wait 2 s, and then treat the file as unwritable, without another wait until the lock has been free. Writes and gateways go on with a warning. Reads fail with a message that names the remedy, since they could not keep later reads monotonic. Python also reads the file without the lock, as Rust did. A contended lock is now polled every 200 µs.

**Tests.** `write_and_export_while_another_process_holds_height_file_lock`, `test_stop_waiting_for_lock_of_suspended_process`.
