# Checkpoints in a loop (K39)

**Found by** the core tester (a model): idle nodes wrote about 300 MiB/s during a cut that began in an import.

**Cause.** A checkpoint holds all pending requests. Once they exceeded the log's threshold, each new segment was full at once.

**Fix.** A segment is full only at twice the size of its checkpoint.

**Cost.** The log can reach that size.

**Test.** `request_no_checkpoint_for_size_of_previous_checkpoint`.
