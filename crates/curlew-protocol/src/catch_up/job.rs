//! Work for a background thread.

use std::fmt;

use curlew_types::Adoption;

use super::payload::PayloadError;
use super::server::Served;
use super::transfer::Verified;

/// A deterministic computation on immutable data.
pub struct Job(pub(super) Box<dyn FnOnce() -> Finished + Send + Sync>);

pub struct JobOutput(pub(super) Box<Finished>);

/// An `id` that its recipient no longer knows belongs to abandoned work.
pub(super) enum Finished {
    Server(Served),
    Follower {
        id: u64,
        result: Result<Adoption, PayloadError>,
    },
    Transfer {
        id: u64,
        result: Result<Verified, PayloadError>,
    },
}

impl Job {
    pub fn run(self) -> JobOutput {
        JobOutput(Box::new((self.0)()))
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Job").finish_non_exhaustive()
    }
}

impl fmt::Debug for JobOutput {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("JobOutput").finish_non_exhaustive()
    }
}
