//! Local cluster launcher and wide-area proxy.

mod error;
mod fault;
mod links;
mod ports;
mod proxy;
mod topology;

pub use error::{Error, Result};
pub use fault::{DiskState, Fault, LinkSelector};
pub use links::LinkTable;
pub use ports::{AddressPlan, PortBlock, reserve_port_block};
pub use proxy::{Proxy, ProxyCounters};
pub use topology::{RegionRef, Topology};
