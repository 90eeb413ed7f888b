//! Local cluster launcher and wide-area proxy. Every function blocks: call it outside async tasks.

mod control;
mod directory;
mod error;
mod fault;
mod links;
mod ports;
mod process;
mod proxy;
mod readiness;
mod supervisor;
mod topology;

pub use control::TestnetStatus;
pub use directory::{Host, Testnet, TestnetSpec};
pub use error::{Error, Result};
pub use fault::{DiskState, Fault, LinkSelector};
pub use links::LinkTable;
pub use ports::{AddressPlan, PortBlock, reserve_port_block};
pub use process::{NodeLaunch, NodeState, NodeStatus};
pub use proxy::{Proxy, ProxyCounters};
pub use supervisor::{StartOptions, Supervisor};
pub use topology::{RegionRef, Topology};
