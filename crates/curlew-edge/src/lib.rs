//! The edge relay: a verified replica that serves reads and feeds the data plane.
//!
//! Nodes reuse [`ViewPublisher`] and [`GrpcServer`] to serve reads and subscriptions.

mod publisher;
mod server;

pub use publisher::ViewPublisher;
pub use server::{GrpcServer, ServerMetrics, ServerOptions};
