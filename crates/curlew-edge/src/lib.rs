//! The edge relay: a verified replica that serves reads and feeds the data plane.

mod error;
mod relay;

pub use error::{Error, Result};
pub use relay::{
    ForwardingPath, ForwardingTable, KernelConfig, KernelStatus, Relay, RelayConfig, RemovedCounts,
    Resolution, RouteMatch, remove_kernel_routes, run_edge,
};
