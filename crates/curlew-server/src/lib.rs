//! What nodes and edge relays both serve: reads, subscriptions, table transfers and HTTP, within
//! limits that are fair between clients.

mod exposition;
mod http_server;
mod limits;
mod log_queue;
mod metrics;
mod publisher;
mod relay_reports;
mod server;
mod shutdown;

pub use exposition::{VERSION, build_metrics_response};
pub use http_server::serve_http;
pub use limits::{Charge, ConnectionLimits, raise_descriptor_limit};
pub use log_queue::LogQueue;
pub use metrics::ServerMetrics;
pub use publisher::{ViewPublisher, build_initial_adoption};
pub use server::{
    Caller, ConnectionId, GrpcServer, SERVER_NICE_INCREMENT, ServerOptions, add_health_service,
    count_reader_threads, decode_messages, encode_messages, lower_thread_priority,
};
pub use shutdown::listen_for_shutdown;
