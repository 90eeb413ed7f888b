//! The generated gRPC API (`docs/api.md`), and the TLS and transport that its clients and servers share.

pub mod proto;
pub mod tls;
pub mod transport;
