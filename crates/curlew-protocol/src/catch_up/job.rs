//! Work for a background thread.

use std::fmt;

use curlew_table::{Delta, KeyRange, Table, VerifiedChunk};
use curlew_types::{Adoption, Certificate, Height};

use super::Reply;
use super::payload::PayloadError;
use super::request_queue::Requester;

/// A deterministic computation on immutable data.
pub struct Job {
    pub(super) work: Box<dyn FnOnce() -> Finished + Send + Sync>,
    /// Whether the job builds bulk data for a peer.
    pub is_low_priority: bool,
}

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
        is_fallback: bool,
        result: Result<Verified, PayloadError>,
    },
}

/// The result of a server's job.
pub(super) struct Served {
    pub requester: Requester,
    pub reply: Reply,
    pub min_cost_bytes: usize,
}

/// The result of a transfer's job.
pub(super) enum Verified {
    Plan(Certificate, Vec<KeyRange>),
    Chunk(Certificate, VerifiedChunk),
    ChangeLog(Certificate, Delta),
    Joined(Table),
    Complete(Adoption),
}

impl Job {
    pub fn run(self) -> JobOutput {
        JobOutput(Box::new((self.work)()))
    }
}

impl JobOutput {
    /// A chunk's view and records, which the driver may save for [`super::CatchUp::resume_transfer`].
    pub fn get_verified_chunk(&self) -> Option<(&Certificate, &Delta)> {
        match &*self.0 {
            Finished::Transfer {
                result: Ok(Verified::Chunk(certificate, chunk)),
                ..
            } => Some((certificate, &chunk.delta)),
            _ => None,
        }
    }

    /// The height of a complete view. Saved chunks at or below it are no longer needed.
    pub fn get_completed_height(&self) -> Option<Height> {
        match &*self.0 {
            Finished::Follower {
                result: Ok(adoption),
                ..
            }
            | Finished::Transfer {
                result: Ok(Verified::Complete(adoption)),
                ..
            } => Some(adoption.view.get_height()),
            _ => None,
        }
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
