//! The gRPC API and the client library that signs, submits, reads and verifies.
