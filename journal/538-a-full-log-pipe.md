# A full log pipe stopped services

**Found** by the server tester (a model). With standard error unread, a node took no writes and ignored SIGTERM, and a relay's HTTP server hung.

**Cause.** Each thread wrote its own log lines, as did the panic hook and the exit paths.

**Fix.** One thread writes the log from a queue of 4 MiB, and further messages are dropped and counted. Panics and the final error use it too, and each exit
waits at most 1 s for it. The lines on standard output get their own threads. We did not use `tracing_appender`, because a node must flush from whichever thread
fails.

**Cost.** SIGKILL loses the messages that are still queued.

**Tests.** `keep_archiving_and_stop_while_output_pipe_is_full`, `drop_and_count_messages_beyond_the_limit`.
