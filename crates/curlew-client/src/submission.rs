//! A submission, its result, and the state that all clients of a connector share for them.

use std::num::NonZeroU32;
use std::sync::{Arc, Weak};

use curlew_table::{Entry, Prefix};
use curlew_types::{Certificate, NodeIndex, Outcome, Receipt, WireRequest};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use crate::Result;
use crate::clock::Clock;

/// Most submissions that one client runs at once. It bounds the client's memory.
pub const MAX_SUBMISSION_COUNT: NonZeroU32 = NonZeroU32::new(1 << 17).unwrap();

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

/// A commit, and the entries that have superseded some of its updates.
pub type VerifiedCommit = (Commit, Vec<(Prefix, Entry)>);

pub struct Submission {
    pub request: WireRequest,
    pub deadline: Instant,
    /// With the nodes' clock, they do not admit bytes that arrive long after the submission's end.
    pub clock: Option<Clock>,
    pub result: oneshot::Sender<Result<VerifiedCommit>>,
}

/// The work that failures and delays have caused the streams of one client.
#[derive(Clone, Copy, Debug, Default)]
pub struct SubmitCounts {
    /// Each stream has its own connection.
    pub opened_stream_count: u64,
    /// Transmissions of a request after its first one.
    pub hedged_request_count: u64,
}

/// The request streams that the clients of one [`crate::Connector`] share, in all epochs.
pub struct SubmitState {
    pub permits: Semaphore,
    pub counts: Arc<Mutex<SubmitCounts>>,
    pub driver: Mutex<Option<mpsc::UnboundedSender<Submission>>>,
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
