//! Submission of requests over streams, with failover (`docs/api.md`).

mod denial;
pub mod dispatcher;
mod driver;
mod hedge_budget;
mod requests;
mod stream;
pub mod stream_set;
mod stream_state;
#[cfg(test)]
mod tests;
mod timeouts;

use std::sync::Arc;

use curlew_types::WireRequest;
use tokio::sync::oneshot;
use tokio::time::Instant;

use self::driver::Driver;
pub use self::timeouts::SUBMIT_TIMEOUT;
use self::timeouts::compute_size_delay;
use super::Client;
use super::minimum_read_height::Durability;
use crate::clock::Clock;
use crate::submission::{Commit, MAX_SUBMISSION_COUNT, Submission, SubmitCounts, SubmitState};
use crate::{Connector, Error, Result};

/// Identifies a submission within one client, on all its streams.
pub type Tag = u64;

impl SubmitState {
    fn start_submission(&self, connector: &Connector, submission: Submission) {
        let mut driver = self.driver.lock();
        driver.take_if(|driver| driver.is_closed());
        let start_driver = || Driver::start(connector.clone(), Arc::clone(&self.counts));
        driver
            .get_or_insert_with(start_driver)
            .send(submission)
            .ok();
    }
}

impl Client {
    pub fn get_submit_counts(&self) -> SubmitCounts {
        *self.0.submits.counts.lock()
    }

    /// Submits `request` and verifies its receipt, within about [`SUBMIT_TIMEOUT`].
    ///
    /// After [`Error::Unavailable`] or [`Error::Overloaded`], wait and submit the same request again.
    pub async fn submit_request(&self, request: WireRequest) -> Result<Commit> {
        self.submit_with_clock(request, None, None).await
    }

    /// Like [`Self::submit_request`], but fails at `deadline`. Either limit is extended while a
    /// request of 100 updates or more is moving over a slow link.
    pub async fn submit_request_until(
        &self,
        request: WireRequest,
        deadline: Instant,
    ) -> Result<Commit> {
        self.submit_with_clock(request, Some(deadline), None).await
    }

    /// With the nodes' `clock`, they do not admit bytes that arrive long after the submission's end.
    pub(crate) async fn submit_with_clock(
        &self,
        request: WireRequest,
        deadline: Option<Instant>,
        clock: Option<Clock>,
    ) -> Result<Commit> {
        let deadline = deadline
            .unwrap_or_else(|| Instant::now() + SUBMIT_TIMEOUT + compute_size_delay(&request));
        // Not `Overloaded`: submissions also accumulate while no quorum is reachable.
        let _permit = (self.0.submits.permits.try_acquire()).map_err(|_| {
            Error::Unavailable(format!(
                "this client already runs its maximum of {MAX_SUBMISSION_COUNT} submissions"
            ))
        })?;
        let known_height = self.0.minimum_read_height.get_recent_height();
        let (result, receiver) = oneshot::channel();
        let submission = Submission {
            request,
            deadline,
            clock,
            result,
        };
        (self.0.submits).start_submission(self.get_connector(), submission);
        let (commit, superseding_entries) = (receiver.await)
            .map_err(|_| Error::Unavailable("the runtime of this submission has ended".into()))??;
        if !superseding_entries.is_empty() {
            self.observe_entries(
                superseding_entries
                    .iter()
                    .map(|(prefix, entry)| (*prefix, entry)),
            );
        }
        // Later reads must include this commit.
        let height = commit.certificate.get_height();
        (self
            .0
            .minimum_read_height
            .raise_height(height, Durability::Written))
        .await?;
        // A lagging node can answer a repeated or superseded request from an older view. But if no
        // node has the newer one, the cluster may have lost it.
        if height < known_height {
            let read = Box::pin(tokio::time::timeout_at(deadline, self.read_certificate())).await;
            if !matches!(read, Ok(Ok(_))) {
                return Err(Error::Unavailable(format!(
                    "the receipt's height {height} is below the height {known_height} that this client has seen, and no node serves that: the nodes may have restarted with old disks"
                )));
            }
        }
        Ok(commit)
    }
}
