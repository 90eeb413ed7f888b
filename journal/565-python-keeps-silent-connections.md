# Python keeps silent connections (K65)

**Found by** the history tester (a model). After cuts of 55 to 130 s that dropped packets, a client's fresh reads failed for another 13 to 87 s.

**Cause.** Only a call's own timeout closed its connection, and a fresh read cancels its calls before that. The connections then waited for TCP's retransmission backoff.

**Fix.** A connection with an open call is pinged every second, and closed after 8 s without an answer. Closing on each cancellation was rejected, since every fresh read cancels its slowest third. The cost is one ping per second and busy connection, and a link that queues over 8 s of data loses its connection.

**Regression.** The core tester (a model) then got an `AttributeError` from the first call after a cut: grpclib reuses a connection that its keepalive has closed until the
TLS shutdown ends. A call now replaces such a connection first.

**Test.** `test_silent_connection_is_replaced_although_its_calls_are_cancelled` timed out before the fix.
