//! Submission of requests over streams, with failover (`docs/api.md`).

mod backlog;
pub mod dispatcher;
mod driver;
mod requests;
mod stream;
mod stream_set;
mod stream_state;
#[cfg(test)]
mod tests;
mod timeouts;

use std::num::NonZeroU32;
use std::sync::Arc;

use curlew_types::{Certificate, DELTA, NodeIndex, Outcome, Receipt, WireRequest};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use self::driver::{Driver, Submission};
pub use self::timeouts::SUBMIT_TIMEOUT;
use self::timeouts::{ADMISSION_GRACE, compute_size_delay};
use super::Client;
use super::clock::Clock;
use super::floor::Durability;
use crate::{Error, Result};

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

/// The work that failures and delays have caused one client in its current epoch.
#[derive(Clone, Copy, Debug, Default)]
pub struct SubmitCounts {
    /// Each stream has its own connection.
    pub opened_stream_count: u64,
    /// Transmissions of a request after its first one.
    pub hedged_request_count: u64,
}

/// What all submissions of one client share.
pub struct SubmitState {
    permits: Semaphore,
    counts: Arc<Mutex<SubmitCounts>>,
    driver: Mutex<Option<mpsc::UnboundedSender<Submission>>>,
}

impl Default for SubmitState {
    fn default() -> Self {
        Self {
            permits: Semaphore::new(MAX_SUBMISSION_COUNT.get() as usize),
            counts: Arc::default(),
            driver: Mutex::default(),
        }
    }
}

impl Client {
    pub fn get_submit_counts(&self) -> SubmitCounts {
        *self.get_newest().0.submits.counts.lock()
    }

    /// Submits `request` and verifies its receipt, within about [`SUBMIT_TIMEOUT`].
    ///
    /// After [`Error::Unavailable`] or [`Error::Overloaded`], wait and submit the same request again.
    pub async fn submit_request(&self, request: WireRequest) -> Result<Commit> {
        self.submit_with_clock(request, None, None).await
    }

    /// Like [`Self::submit_request`], but fails at `deadline` at the latest.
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
        let deadline_unix_us = clock.map_or(0, |clock| {
            (clock.get_time_us(deadline)).saturating_add(ADMISSION_GRACE.as_micros() as u64)
        });
        // Not `Overloaded`: submissions also accumulate while no quorum is reachable.
        let _permit = (self.0.submits.permits.try_acquire()).map_err(|_| {
            Error::Unavailable(format!(
                "this client already runs its maximum of {MAX_SUBMISSION_COUNT} submissions"
            ))
        })?;
        // A height file that cannot be read does not stop a write.
        let known_height = self.get_minimum_height().unwrap_or_default();
        let client = self.get_newest();
        let mut last_client = client;
        let mut result = client
            .submit_in_epoch(request.clone(), deadline, deadline_unix_us)
            .await;
        let is_temporary = |error: &Error| match error {
            Error::Refused(_) => {
                request.get_epoch() >= self.get_cluster().get_file().minimum_request_epoch
            }
            error => matches!(error, Error::Unavailable(_)),
        };
        // An epoch change closes all connections, and its nodes refuse until they reach a quorum.
        while result.as_ref().is_err_and(is_temporary)
            && Instant::now() + DELTA < deadline
            && client.0.connector.is_outdated()
        {
            if !last_client.0.connector.is_outdated() {
                Box::pin(tokio::time::sleep(DELTA)).await;
            }
            last_client = self.get_newest();
            result = last_client
                .submit_in_epoch(request.clone(), deadline, deadline_unix_us)
                .await;
        }
        let commit = result?;
        // A lagging node can answer a repeated or superseded request from an older view. But if no
        // node has the newer one, the cluster may have lost it.
        let height = commit.certificate.get_height();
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

    async fn submit_in_epoch(
        &self,
        request: WireRequest,
        deadline: Instant,
        deadline_unix_us: u64,
    ) -> Result<Commit> {
        let (result, receiver) = oneshot::channel();
        {
            let mut driver = self.0.submits.driver.lock();
            driver.take_if(|driver| driver.is_closed());
            let driver = driver.get_or_insert_with(|| Driver::start(self));
            driver
                .send(Submission {
                    request,
                    deadline,
                    deadline_unix_us,
                    result,
                })
                .ok();
        }
        let commit = receiver.await.map_err(|_| {
            Error::Unavailable("the epoch or the runtime of this submission has ended".into())
        })??;
        // Later reads must include this commit.
        self.0
            .floor
            .raise_height(commit.certificate.get_height(), Durability::Written)
            .await?;
        Ok(commit)
    }
}
