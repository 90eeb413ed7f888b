# Memory outside the server's budgets

**Found** by the server and core testers (models). With any credential, repeated decided requests took a node to 1,950 MiB, idle streams kept 655 MiB,
reflection errors 566 MiB, and unread requests 500 MiB.

**Cause.** The budgets saw only the bytes between tonic and HTTP/2. They missed proofs in a call's queue, tonic's two buffers, which keep their largest size,
trailers, and frames that a blocked handler left in HTTP/2.

**Fix.** Each queued answer is charged, and a call that exceeds the limit ends and gets no further proofs. Large proofs of repeated requests take turns with
other bulk work. `SubmitStream` uses a new tonic buffer for each message. A task moves each streaming request into a charged queue. The server assembles
messages itself, so a declared length allocates nothing, and it charges request headers. Error messages end at 1,024 bytes, and their call counts as open until
they are sent. A reflection call takes requests of 4 KiB and is charged 64 KiB.

**Cost.** Two more copies of each request message and one more task per stream, not measured. A client that sends without reading is refused at the limit
instead of being blocked. After the fix the repeated requests added 133 MiB in one run.

**Tests.** `bound_unread_proofs_of_repeated_request`, `free_buffers_of_idle_request_streams`, `bound_error_that_repeats_its_request`,
`charge_requests_that_their_handler_does_not_read`.

**Rejected without building.** Charging each stream for its largest message would let idle, honest writers fill the budget and lock out the next import.
Building proofs only when the client reads would let it pin old views.

**The queue of unverified requests** had a related fault, which a reader of the code (a model) suspected and `serve_other_credential_beside_many_connections` showed:
it was fair by connection, so 100 connections of one credential filled it and all others were refused. It now takes turns by credential first, and one credential can fill two thirds of it.
