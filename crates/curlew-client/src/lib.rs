//! The client library that signs, submits, fails over, reads and verifies.

mod certificates;
mod client;
mod clock;
mod computation;
mod config;
pub mod configuration_history;
pub mod connection;
pub mod control_prefixes;
mod discovery;
mod error;
mod failure;
pub mod fleet;
pub mod follower;
mod storage_warning;
mod submission;
pub mod table_sync;
mod transfer_monitor;
mod version_tag;
mod writer;
pub mod zz;

/// The submission state machine without its I/O, for a caller that supplies its own transport and clock.
pub mod dispatch {
    pub use crate::client::submit::Tag;
    pub use crate::client::submit::dispatcher::{Command, Dispatcher};
    pub use crate::client::submit::stream_set::StreamIndex;
    pub use crate::failure::{FailureKind, NodeFailure};
}

pub use client::{Client, ProvenCandidates, Read, RouteChange, SUBMIT_TIMEOUT, ViewWatch};
pub use config::ClientConfig;
pub use connection::Connector;
pub use curlew_rpc::{proto, tls};
pub use error::{Error, Result};
pub use failure::sanitize_message;
pub use storage_warning::STORAGE_LOG_TARGET;
pub use submission::{Commit, MAX_SUBMISSION_COUNT, SubmitCounts};
pub use version_tag::VersionTag;
pub use writer::{
    BatchCommit, BatchResult, BatchWriter, EarlierWrites, Pipeline, PlannedChange, QueueLock,
    VersionPolicy, Write, WriteCommit, Writer, retry_read,
};

/// The wall clock in microseconds since the Unix epoch, or 0 if it is set before that.
pub fn get_unix_time_us() -> u64 {
    std::time::SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |elapsed| elapsed.as_micros() as u64)
}
