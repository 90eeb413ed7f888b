# Timeouts on a slow link

**Problem.** An import of 20,000 routes over 512 kbit/s failed three times in a row. Eight requests exceeded their timeouts together, and their hedges shared the same link.

| Option | Verdict |
| --- | --- |
| Start the pipeline with small requests | Not built. It helps no single large write or read, and costs a fast import several round trips. |
| Ask the kernel how much is acknowledged (`SIOCOUTQ`) | Not built. It needs unsafe code. |
| An acknowledgment from the node | Not built. It comes only after a whole request, and says nothing about downloads. |
| **Limit unsent bytes with `TCP_NOTSENT_LOWAT`, and count a write that succeeds after a blocked one as progress. So are 8 KiB of an incomplete response.** | Chosen |

A faulty node can read or write slowly too, and the client cannot tell that from its own link. So progress counts only while a message of 100 prefixes or more is pending, for 10 ms per prefix,
and does not stop hedges that the budget pays for: a slow link earns no budget. One free copy per transfer is still sent, and if it commits in time, the first node was at fault.

With a limit of 32 KiB and progress that counted for 2 s, four requests took 13.4 times the bytes of one. Five connections held 3 s of unsent data, which looked like silence. It is now 16 KiB and 3 s.

The import now takes 34 s and 2.2 MB, where the link needs about 17 s.

**Left.** A request that needs over 4.3 s arrives after its `deadline_unix_us`, and is uploaded again. That doubles the pipeline's first window. A longer deadline would let a paused node admit the request after its writer has given up.

## Where the client disagreed with h2

| Finding | Action |
| --- | --- |
| h2 withholds up to a third of a window, so 4 MiB gave less than the stated 186 Mbit/s | The windows are 6 and 24 MiB |
| A keepalive ping waits behind an upload, and only its answer stops the timeout | With the limit on unsent bytes, about 80 kB precede it |
| An idle pooled connection is never pinged | Harmless: a read on a dead one fails over after 200 ms, and pings then close it |
| tonic reserves a response's declared length, up to 64 MiB | `GetCertificate`, which goes to all nodes at once, is limited to 4 KiB. Elsewhere it is harmless: untouched pages cost no memory, and a node that sends the bytes gains no more than an honest proof. |
| Frames are 16 KiB, and each larger one ends a write | Harmless: the driver already puts the requests of one step into one message, and TLS records have the same size |
| At most 100 calls start before the server's settings arrive | Harmless: the others wait one round trip |
