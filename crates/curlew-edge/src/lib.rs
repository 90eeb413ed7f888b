//! The edge relay: a verified replica that serves reads and feeds the data plane.
//!
//! Nodes reuse [`ViewPublisher`] and [`GrpcServer`] to serve reads and subscriptions.

mod error;
mod http_server;
mod limits;
mod publisher;
mod relay;
mod server;

pub use error::{Error, Result};
pub use http_server::serve_http;
pub use limits::{ConnectionLimits, raise_descriptor_limit};
pub use publisher::ViewPublisher;
pub use relay::{
    ForwardingPath, ForwardingTable, KernelConfig, KernelStatus, Relay, RelayConfig, Resolution,
    RouteMatch, Store, run_edge,
};
pub use server::{ConnectionId, GrpcServer, ServerMetrics, ServerOptions, add_health_service};
