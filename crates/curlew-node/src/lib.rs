//! The voting node: drives the protocol with QUIC, disk and timers, and serves the API.

mod config;
mod error;
pub mod storage;

pub use config::NodeConfig;
pub use error::Error;
