# One response header stopped honest nodes

**Found** by the server tester (a model). A faulty node answered with `grpc-status-details-bin: !`. Nodes that polled it, relays, archivers and commands
panicked.

**Cause.** tonic 0.14.11 calls `expect` on that field's base64 decoding, in headers and in trailers.

**Fix.** Every channel of a `Connector` removes the field before tonic sees the response. We read tonic's other `unwrap` and `expect` calls in its status,
decoding and client code, and found none that a peer can reach.

**Cost.** `Connector` returns `curlew_rpc::transport::Channel` instead of tonic's type. One more allocation per call, not measured.

**Tests.** `ignore_malformed_status_details_in_headers_and_trailers`.
