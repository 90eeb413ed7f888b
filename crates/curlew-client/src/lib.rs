//! The gRPC API and the client library that signs, submits, fails over, reads and verifies.

pub mod files;
pub mod proto;
