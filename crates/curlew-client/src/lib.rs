//! The client library that signs, submits, fails over, reads and verifies.

mod client;
mod computation;
mod config;
pub mod configuration_history;
pub mod connection;
pub mod control_prefixes;
mod discovery;
mod error;
pub mod fleet;
pub mod follower;
mod storage_warning;
pub mod table_sync;
mod transfer_monitor;
mod version_tag;
mod writer;

/// The submission state machine without its I/O, for a caller that supplies its own transport and clock.
pub mod dispatch {
    pub use crate::client::failure::{FailureKind, NodeFailure};
    pub use crate::client::submit::Tag;
    pub use crate::client::submit::dispatcher::{Command, Dispatcher};
    pub use crate::client::submit::stream_set::StreamIndex;
}

pub use client::failure::sanitize_message;
pub use client::{
    Client, Commit, MAX_SUBMISSION_COUNT, ProvenCandidates, Read, RouteChange, SUBMIT_TIMEOUT,
    SubmitCounts, ViewWatch, get_unix_time_us,
};
pub use config::ClientConfig;
pub use connection::Connector;
pub use curlew_rpc::{proto, tls};
pub use error::{Error, Result};
pub use storage_warning::STORAGE_LOG_TARGET;
pub use version_tag::VersionTag;
pub use writer::{
    BatchCommit, BatchResult, BatchWriter, EarlierWrites, Pipeline, PlannedChange, QueueLock,
    VersionPolicy, Write, WriteCommit, Writer, retry_read,
};
