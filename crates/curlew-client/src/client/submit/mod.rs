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

use std::num::NonZeroU32;
use std::sync::{Arc, Weak};

use curlew_types::{Certificate, NodeIndex, Outcome, Receipt, WireRequest};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use self::driver::{Driver, Submission};
pub use self::timeouts::SUBMIT_TIMEOUT;
use self::timeouts::compute_size_delay;
use super::Client;
use super::clock::Clock;
use super::minimum_read_height::Durability;
use crate::{Connector, Error, Result};

/// Most submissions that one client runs at once. It bounds the client's memory.
pub const MAX_SUBMISSION_COUNT: NonZeroU32 = NonZeroU32::new(1 << 17).unwrap();

/// Identifies a submission within one client, on all its streams.
pub type Tag = u64;

/// A verified receipt.
#[derive(Clone, Debug)]
pub struct Commit {
    pub receipt: Receipt,
    pub certificate: Certificate,
    /// One per update, in request order.
    pub outcomes: Vec<Outcome>,
    /// The node that sent the receipt.
    pub node: NodeIndex,
}

/// The work that failures and delays have caused the streams of one client.
#[derive(Clone, Copy, Debug, Default)]
pub struct SubmitCounts {
    /// Each stream has its own connection.
    pub opened_stream_count: u64,
    /// Transmissions of a request after its first one.
    pub hedged_request_count: u64,
}

/// The request streams that the clients of one [`Connector`] share, in all epochs.
pub struct SubmitState {
    permits: Semaphore,
    counts: Arc<Mutex<SubmitCounts>>,
    driver: Mutex<Option<mpsc::UnboundedSender<Submission>>>,
}

/// Weak, so that the streams close with the last client.
#[derive(Clone, Debug, Default)]
pub struct SharedStreams(Arc<Mutex<Weak<SubmitState>>>);

impl SharedStreams {
    pub fn get_state(&self) -> Arc<SubmitState> {
        let mut shared = self.0.lock();
        shared.upgrade().unwrap_or_else(|| {
            let state = Arc::new(SubmitState {
                permits: Semaphore::new(MAX_SUBMISSION_COUNT.get() as usize),
                counts: Arc::default(),
                driver: Mutex::default(),
            });
            *shared = Arc::downgrade(&state);
            state
        })
    }
}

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
