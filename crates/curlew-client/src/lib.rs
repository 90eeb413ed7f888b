//! The gRPC API and the client library that signs, submits, fails over, reads and verifies.

pub mod chain;
pub mod chunk_file;
mod client;
mod config;
pub mod connection;
mod error;
pub mod files;
pub mod follower;
pub mod height_file;
pub mod proto;
pub mod tls;
pub mod transport;
mod writer;

pub use client::failure::sanitize_message;
pub use client::{
    BatchCommit, BatchWriter, Client, Commit, MAX_SUBMISSION_COUNT, Read, RouteChange,
    SUBMIT_TIMEOUT, ViewWatch, get_unix_time_us,
};
pub use config::ClientConfig;
pub use connection::Connector;
pub use error::{Error, Result};
pub use writer::{Pipeline, PlannedChange, SignedWrite, VersionPolicy, Writer};
