# An export over a slow link exits with 4

**Found by** a model (entry 719), and repeated on four nodes behind a proxy with one queue for all connections. An export of 100,000 routes exited with 4 after 6 s
at 0.3 Mbit/s with 256 KiB queued, and at 0.1 Mbit/s with 64 KiB. With 16 KiB it succeeded at both rates.

**Cause.** A reader leaves a source that is slow for 3 s. The abandoned chunks still occupy the link, so the next handshakes time out, and the first failed search ended the read.
The seventh interrupted subscription ended it too, however much each had delivered.

**Fix.** During a transfer, only the seventh failed search in a row is an error. The count of failed subscriptions restarts whenever the table has grown by a full chunk.
The certified table's size bounds that growth, so a faulty source cannot keep a reader for ever, and sources still take turns.

The two exports now succeed, in 28 s and 76 s. The limit on subscriptions showed only in a test: behind a short queue, the old program exported 2 million routes at 0.1 Mbit/s.

**Cost.** If all nodes fail during a transfer, the error comes after seven searches and about 6 s of backoff, instead of one search.

**Unchanged.** The 32 chunks in flight must arrive within 200 s, and a link's queue must drain within those seven searches.

**Tests.** `report_no_error_while_interrupted_transfer_grows`, `report_error_once_interrupted_transfer_stops_growing`.
